// Release packs Kiteline's programs, its manual and its files for deployment into one archive, and prints that file's path.
// It also keeps the list of other people's licences. Run it at the root of the checkout.
package main

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

// shipped are the checkout's files and folders that the archive has.
var shipped = []string{"README.md", "CHANGELOG.md", "SECURITY.md", listFile, "docs", "deploy", "scenarios"}

func main() {
	out := flag.String("o", "bin", "the folder for the archive")
	onlyList := flag.Bool("licences", false, "make no archive, and rewrite "+listFile)
	flag.Parse()
	log.SetFlags(0)
	modules, err := linkedModules()
	if err == nil && *onlyList {
		err = writeList(modules)
	} else if err == nil {
		err = release(modules, *out)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func release(modules []module, out string) error {
	tree, err := os.MkdirTemp("", "kiteline-release-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(tree) }()
	if _, err := output("go", "build", "-trimpath", "-o", filepath.Join(tree, "bin")+"/", "./cmd/..."); err != nil {
		return err
	}
	versionLine, err := output(filepath.Join(tree, "bin", "kiteline"), "--version")
	if err != nil {
		return err
	}
	if _, err := output("cp", append(append([]string{"-R"}, shipped...), tree)...); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(filepath.Join(tree, noticesFile), notices(modules), 0o600), os.MkdirAll(out, 0o750)); err != nil {
		return err
	}
	name := strings.Join([]string{"kiteline", strings.Fields(versionLine)[1], runtime.GOOS, runtime.GOARCH}, "-")
	path := filepath.Join(out, name+".tar.gz")
	if err := writeArchive(path, name, os.DirFS(tree)); err != nil {
		return err
	}
	fmt.Println(path)
	return nil
}

// writeArchive packs a tree into one folder of an archive. Its files belong to root, and everyone may read them.
func writeArchive(path, folder string, tree fs.FS) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressed := gzip.NewWriter(file)
	archive := tar.NewWriter(compressed)
	err = fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, statErr := entry.Info()
		content, readErr := fs.ReadFile(tree, name)
		if err := errors.Join(statErr, readErr); err != nil {
			return err
		}
		header := &tar.Header{Name: folder + "/" + name, Size: int64(len(content)), Mode: 0o644, ModTime: info.ModTime()}
		if info.Mode()&0o100 != 0 {
			header.Mode = 0o755
		}
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		_, err = archive.Write(content)
		return err
	})
	return errors.Join(err, archive.Close(), compressed.Close(), file.Close())
}

// output runs a command without cgo, as `make build` does, and returns what it prints.
func output(program string, args ...string) (string, error) {
	cmd := exec.Command(program, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", cmd, err)
	}
	return strings.TrimSpace(string(out)), nil
}

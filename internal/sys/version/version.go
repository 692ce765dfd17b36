// Package version names the build that is running.
package version

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// String returns the version that Go gave the module: a Git tag, or one made of the commit's time and hash.
// It is "devel" unless the build was made in a Git clone, or from a Git URL.
func String() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return "devel"
	}
	module := &info.Main
	if module.Replace != nil { // It was installed from a Git URL of the user's.
		module = module.Replace
	}
	if module.Version == "" || module.Version == "(devel)" {
		return "devel"
	}
	return module.Version
}

// Line returns what a program prints for --version.
func Line(program string) string {
	return fmt.Sprintf("%s %s (%s, %s/%s)", program, String(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

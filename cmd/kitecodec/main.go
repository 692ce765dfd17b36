// Kitecodec decodes, composes and encodes the video of one real room. A mixer
// starts it, and speaks to it over its standard input and output.
// An edge starts one to transcode the sound of each RTMP encoder.
//
// It is apart from kiteline because it loads FFmpeg's libraries, which would cost that
// binary its static linking, and every room its life when they crash.
// Since strangers' bytes may take it over, it enters a sandbox before it reads any.
package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/media/real/codec"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/sys/sandbox"
	"kiteline.dev/kiteline/internal/sys/version"
)

// maxMemory is about twice what nine cameras at the mixer's limits need.
const maxMemory = 1 << 30

func main() {
	if slices.Contains(os.Args, "--version") {
		fmt.Println(version.Line("kitecodec"))
		return
	}
	abandoned := time.AfterFunc(job.IdleLife, func() { os.Exit(0) })
	if err := run(abandoned); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(abandoned *time.Timer) error {
	lib, err := codec.Load()
	if err != nil {
		return err
	}
	if !slices.Contains(os.Args, job.NoSandbox) {
		if err := sandbox.Enter(maxMemory); err != nil {
			return fmt.Errorf("%w; if you trust every speaker, start the node with --no-codec-sandbox", err)
		}
	}
	if slices.Contains(os.Args, job.AACToOpus) {
		abandoned.Stop() // An encoder may send no sound. The edge ends us, and so does its death.
		return lib.Transcode(os.Stdin, os.Stdout)
	}
	return lib.Serve(os.Stdin, os.Stdout, func() { abandoned.Stop() }, func() { abandoned.Reset(job.IdleLife) })
}

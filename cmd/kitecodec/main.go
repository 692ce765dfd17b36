// Kitecodec decodes, composes and encodes the video of one real room. A mixer
// starts it, and speaks to it over its standard input and output.
//
// It is apart from kiteline because it loads OpenH264, which would cost that
// binary its static linking, and every room its life when the library crashes.
package main

import (
	"fmt"
	"os"
	"time"

	"kiteline.dev/kiteline/internal/media/real/codec"
	"kiteline.dev/kiteline/internal/media/real/job"
)

func main() {
	abandoned := time.AfterFunc(job.IdleLife, func() { os.Exit(0) })
	if err := codec.Serve(os.Stdin, os.Stdout, func() { abandoned.Stop() }, func() { abandoned.Reset(job.IdleLife) }); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

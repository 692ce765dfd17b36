//go:build !unix

package mesh

import "os"

// keepAccess does nothing where a file inherits the rights of its folder.
func keepAccess(*os.File, string) error { return nil }

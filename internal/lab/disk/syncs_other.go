//go:build !linux

package disk

import "errors"

var errNoHolding = errors.New("slow_disk and power_loss need Linux, which lets one process hold another's syncs")

func (d *Disk) holdSyncs() error { return errNoHolding }

func identify(string) (fileID, error) { return fileID{}, errNoHolding }

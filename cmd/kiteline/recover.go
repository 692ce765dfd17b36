package main

import (
	"context"
	"strings"

	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/recording/recovery"
)

type recoverCmd struct {
	recovery.Command

	Dir  string `default:"data" type:"path" group:"A cell of 'kiteline up', in place of --join, --store and --secret-file" help:"Its folder (${default}). It need not be running."`
	Cell string `default:"main" env:"-" group:"A cell of 'kiteline up', in place of --join, --store and --secret-file" help:"Which of the folder's cells (${default})."`
	Port int    `default:"7000" group:"A cell of 'kiteline up', in place of --join, --store and --secret-file" help:"Its first port (${default})."`
}

func (c *recoverCmd) Run(ctx context.Context) error {
	if len(c.Join)+len(c.Store) > 0 || c.SecretFile != "" {
		return c.Command.Run(ctx)
	}
	cell := up.Command{Dir: c.Dir, Port: c.Port, Flag: c.nodeFlags()}
	return cell.Maintain(ctx, c.Cell, func(ctx context.Context, layout up.Layout) error {
		c.SecretFile, c.Join, c.Store = layout.SecretFile, layout.Join, layout.Stores
		c.S3 = up.S3Of(c.Cell, c.S3)
		return c.Command.Run(ctx)
	})
}

// nodeFlags returns the flags that tell the nodes where the packs and the ledger are.
func (c *recoverCmd) nodeFlags() (flags []string) {
	for name, value := range map[string]string{
		"s3": c.S3, "s3-region": c.S3Region, "etcd": strings.Join(c.Etcd, ","),
		"etcd-prefix": c.EtcdPrefix, "etcd-ca": c.EtcdCA, "etcd-cert": c.EtcdCert, "etcd-key": c.EtcdKey,
	} {
		if value != "" {
			flags = append(flags, "--"+name+"="+value)
		}
	}
	return flags
}

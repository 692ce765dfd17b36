package ledger

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

func TestWhichEtcdsAreSound(t *testing.T) {
	for want, versions := range map[bool]string{
		true:  soundEtcds + ", 3.4.100, 3.6.12, 3.10.0, 4.0.0",
		false: "2.3.8, 3.3.99, 3.4.23, 3.4.41, 3.5.3, 3.5.27, 3.6.8, unknown, ",
	} {
		for version := range strings.SplitSeq(versions, ", ") {
			if isSoundEtcd(version) != want {
				t.Errorf("%q is sound: %v", version, !want)
			}
		}
	}
}

// An upgradableEtcd is a leader with a fault, until it is upgraded.
type upgradableEtcd struct {
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedKVServer
	statusErr      error
	upgraded, used atomic.Bool
}

func (e *upgradableEtcd) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	s := &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: 1}, Leader: 1, Version: "3.4.23"}
	if e.upgraded.Load() {
		s.Version = "3.6.12"
		return s, nil
	}
	return s, e.statusErr
}

func (e *upgradableEtcd) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	e.used.Store(true)
	return &pb.TxnResponse{}, nil
}

func TestAnEtcdWithKnownBugsIsRefusedUntilItIsUpgraded(t *testing.T) {
	for want, etcd := range map[string]*upgradableEtcd{`"3.4.23"`: {}, "all users but root": {statusErr: rpctypes.ErrGRPCPermissionDenied}} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			server := grpc.NewServer()
			pb.RegisterMaintenanceServer(server, etcd)
			pb.RegisterKVServer(server, etcd)
			go func() { _ = server.Serve(l) }()
			defer server.Stop()
			client, err := Dial(Config{Endpoints: []string{l.Addr().String()}})
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			ask := func(until func(error) bool) (err error) {
				for range 30 {
					if _, err = client.Do(t.Context(), Txn{}); until(err) {
						break
					}
				}
				return err
			}
			if err := ask(Refused); !Refused(err) || !strings.Contains(err.Error(), want) || etcd.used.Load() {
				t.Errorf("a transaction gets %v, and reaches the etcd: %v", err, etcd.used.Load())
			}
			etcd.upgraded.Store(true)
			if err := ask(func(err error) bool { return err == nil }); err != nil {
				t.Errorf("after the upgrade: %v", err)
			}
		})
	}
}

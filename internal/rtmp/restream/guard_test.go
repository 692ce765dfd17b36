package restream

import (
	"net/netip"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/wire/mesh"
)

// This test dials nothing.
func TestOnlyPublicAddressesOfOthersArePermitted(t *testing.T) {
	allowed := prefixes("10.7.0.0/16", "fd00:7::/32", "93.184.0.9/32")
	own := []netip.Addr{netip.MustParseAddr("::ffff:93.184.0.1"), netip.MustParseAddr("2606:1::1"), netip.MustParseAddr("93.184.0.9")}
	for want, addresses := range map[bool]string{
		true: "93.184.0.2 ::ffff:93.184.0.2 64:ff9b::93.184.0.2 2606:1::2 172.32.0.1 10.7.1.1 ::ffff:10.7.1.1 fd00:7::1 93.184.0.9",
		false: "127.0.0.1 127.9.9.9 0.0.0.0 0.1.2.3 10.8.0.1 172.16.0.1 192.168.1.1 169.254.1.1 100.64.0.1 198.18.0.1 192.0.0.1 " +
			"224.0.0.1 240.0.0.1 255.255.255.255 :: ::1 ::10.8.0.1 ::ffff:127.0.0.1 fe80::1 fe80::1%eth0 fc00::1 fec0::1 ff02::1 " +
			"64:ff9b::10.8.0.1 64:ff9b:1::1 2002:a08:1:: 2001::1 93.184.0.1 64:ff9b::93.184.0.1 2606:1::1 2606:1::1%eth0",
	} {
		for address := range strings.FieldsSeq(addresses) {
			if got := permitted(netip.MustParseAddr(address), allowed, own); got != want {
				t.Errorf("permitted(%s) = %v", address, got)
			}
		}
	}
}

func TestDestinationsAreParsedAsPlatformsGiveThem(t *testing.T) {
	for _, c := range [][3]string{
		{"rtmp://a.example/live2", "SECRET", "a.example:1935 live2 SECRET"},
		{" RTMPS://a.example/rtmp/ ", " SECRET?a=b/c\n", "a.example:443 rtmp SECRET?a=b/c"},
		{"rtmp://[2606::1]:99/app/one/SECRET?a=b/c", "", "[2606::1]:99 app/one SECRET?a=b/c"},
		{"rtmp://a.example/app?auth=SECRET", "name", "a.example:1935 app?auth=SECRET name"},
		{"http://a.example/app/SECRET"}, {"a.example/app/SECRET"}, {"rtmp:///app/SECRET"}, {"rtmp://a.example/SECRET"},
		{"rtmp://a.example", "SECRET"}, {"rtmp://a.example:SECRET/app/x"}, {"rtmp://a.example:0/app/SECRET"}, {"rtmp://a.example?SECRET/app/x"},
		{"rtmp://me:SECRET@a.example/app/x"}, {"rtmp://a.example/app", "SECRET\nmore"},
	} {
		d, err := ParseDestination(c[0], c[1])
		if err != nil {
			if c[2] != "" || strings.Contains(err.Error(), "SECRET") {
				t.Errorf("%q: %v", c, err)
			}
			continue
		}
		sealed := d.Seal(mesh.Secret("old"), "room")
		if d, err = unseal(mesh.Secret("new\nold"), "room", sealed); err != nil || d.hostPort()+" "+d.application+" "+d.key != c[2] {
			t.Errorf("%q is %s %s %s, %v", c, d.hostPort(), d.application, d.key, err)
		}
		if strings.Contains(d.String()+string(sealed), "SECRET") {
			t.Errorf("%q shows its key", c)
		}
		if _, err := unseal(mesh.Secret("new"), "room", sealed); err == nil {
			t.Errorf("%q opens under another secret", c)
		}
	}
}

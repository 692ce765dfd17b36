package main

import (
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestTheListOfLicencesIsCurrent(t *testing.T) {
	t.Chdir("../..")
	modules, err := linkedModules()
	if err != nil {
		t.Fatal(err)
	}
	want, err := list(modules)
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(listFile); string(got) != want {
		t.Errorf("%s is out of date; run `make licences`:\n%s", listFile, cmp.Diff(string(got), want))
	}
}

func TestAModuleWithAnUnknownLicenceOrNoneIsRefused(t *testing.T) {
	const mit = "Permission is hereby granted,\nfree of charge"
	for _, texts := range []map[string]string{{}, {"NOTICE": "Thanks."}, {"LICENSE": mit, "sub/COPYING": "GNU GENERAL PUBLIC LICENSE"}} {
		if names, err := (module{"example.com/m", texts}).licences(); err == nil {
			t.Errorf("%v passes as %q", texts, names)
		}
	}
}

package main

import (
	"os"
	"slices"
	"testing"

	"go.yaml.in/yaml/v3"
)

// A cold start needs the folders of the relays, mixers and edges too.
func TestEveryNodeOfTheComposeFileKeepsItsFolder(t *testing.T) {
	var compose struct {
		Services map[string]struct{ Volumes []string }
		Volumes  map[string]any
	}
	text, err := os.ReadFile("../../deploy/compose.yaml")
	if err == nil {
		err = yaml.Unmarshal(text, &compose)
	}
	if err != nil {
		t.Fatal(err)
	}
	delete(compose.Services, "secret")
	for name, service := range compose.Services {
		if _, declared := compose.Volumes[name]; !declared || !slices.Contains(service.Volumes, name+":/data") {
			t.Errorf("%s has no volume of its own", name)
		}
	}
}

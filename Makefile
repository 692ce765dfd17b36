# `make run` and `make test` do all their own set-up. They need Go, and the tests need npm.

LINT := bin/tools/golangci-lint
LINT_VERSION := v2.15.0
# Lint fails if the servers have more named durations than this. Lower it whenever some go.
MOST_DURATIONS := 485
ETCD := bin/tools/etcd
PACKAGES := . ./player ./speaker ./audit ./mutants ./cmd/... ./internal/... ./scripts/bugindex ./scripts/e2e ./scripts/release ./web
# These time real processes, sockets or the scheduler, so they need cores of their own.
TIMED := ./speaker $(addprefix ./internal/,media/real lab/disk lab/link lab/network sys/machine sys/sandbox sys/shed wire/trunk/wan)
# These go first, so that no run ends by waiting for one of them.
SLOWEST := $(addprefix ./internal/,relay control store control/federation control/placement edge mixer/align ledger)
# For names in scripts other than Latin, Greek and Cyrillic, and for emoji.
FONTS := $(addprefix fonts-noto-,core cjk color-emoji)
# For the WHIP encoder of the end-to-end tests.
GSTREAMER := python3-gi gir1.2-gst-plugins-bad-1.0 $(addprefix gstreamer1.0-,nice plugins-base plugins-good plugins-bad plugins-ugly)
# Outside senders for the end-to-end tests, which run with those that could be installed.
LIBDATACHANNEL := e2e/testdata/libdatachannel/node_modules
NODE_WEBRTC := e2e/testdata/phone/node_modules
FFMPEG_WHIP := bin/tools/_ffmpeg
# It renders the chart for the end-to-end test of that.
HELM := bin/tools/_helm
# The type checker, and the stock players of the end-to-end tests.
WEB_TOOLS := web/node_modules/.package-lock.json
# Cells must be able to upgrade with no stop from the last release.
PREVIOUS := 8443550d
PREVIOUS_BUILD := bin/tools/previous-$(PREVIOUS)/kiteline
# With the release made first, the tests of installing find its packages compiled.
E2E_NEEDS := build release tools modules $(WEB_TOOLS) $(ETCD) $(LIBDATACHANNEL) $(NODE_WEBRTC) $(FFMPEG_WHIP) $(HELM) $(PREVIOUS_BUILD)

.PHONY: help run build test quick lint unit untimed timed members sim compile modules e2e mutants upgrade bench release licences tools clean

help: ## Show this list
	@awk -F ':.*## ' '/^[a-z0-9]+:.*## / {printf "make %-8s %s\n", $$1, $$2}' Makefile

run: build ## Start a whole cell with a demo room, and print where to watch it
	@scripts/need ffmpeg || echo "Rooms of real cameras are off without FFmpeg's libraries. All else works."
	@scripts/need $(FONTS) || echo "Without the Noto fonts, names in many scripts are drawn as boxes."
	@exec bin/kiteline up --demo-rooms 1

build: ## Build bin/kiteline, its codec and bin/kitelab
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

# Lint and all that compiles come first, side by side, so that nothing fills the disk's queue while tests run.
test: ## Lint, and run every test. It takes 20 minutes on 32 cores, and 70 on 8
	@scripts/need npm
	$(MAKE) --no-print-directory -j lint compile $(E2E_NEEDS)
	@echo "$$(grep -rh --include='*_test.go' 'knownbug\.Expect' e2e internal player | wc -l) tests show docs/known-issues.md and docs/limits.md, and are expected to fail."
	go run ./scripts/e2e members=4 timed=2 untimed sim

quick: lint tools build ## Lint, test the packages and the simulation, and run a score of end-to-end tests. It takes five minutes
	go test $(PACKAGES) # The race detector alone would take the five minutes.
	go run ./scripts/e2e -quick

lint: $(LINT) $(WEB_TOOLS) ## Check format and style
	go mod tidy -diff
	$(LINT) run ./...
	go run ./scripts/durations -most $(MOST_DURATIONS) >/dev/null
	go run ./scripts/bugindex -check
	cd web && npx tsc -p jsconfig.json
	! git --no-pager grep -nE '.{141}' -- '*.js' '*.mjs' '*.ts' # No line is over 140 characters.

unit: untimed timed members sim ## Test the packages, under the race detector, and the simulation

# With fewer packages at once than there are cores, the slowest get on although they share those cores.
# The timeout is only for a hang. At idle priority the relay's tests take 15 minutes on 32 cores, and longer on 8.
untimed: tools $(WEB_TOOLS)
	go test -count 1 -race -timeout 60m -p $$(($$(nproc) / 2 + 1)) $$(go list $(SLOWEST) $(PACKAGES) | grep -vxF "$$(go list $(TIMED) ./internal/ledger/member ./internal/sim)")
	cd web && npm test

timed: tools
	go test -count 1 -race -timeout 30m -p 1 $(TIMED)

# It times real members of the ledger.
members:
	go test -count 1 -race -timeout 30m ./internal/ledger/member

# It has one thread to a seed, and the detector would make it ten times slower.
sim:
	go test -count 1 -timeout 30m ./internal/sim

compile:
	go list -race -export -test $(PACKAGES) >/dev/null
	go list -export -test ./e2e/... ./internal/sim >/dev/null

e2e: $(E2E_NEEDS) ## Test real cells, with real clients and faults
	go run ./scripts/e2e

mutants: build ## Plant bugs in the servers, and show that the lab catches each. It takes about 20 minutes
	go run ./mutants

upgrade: build tools $(PREVIOUS_BUILD) ## Upgrade loaded cells from the release before, node by node, and audit them. It takes about three minutes
	go run ./audit --runs 'rolling*' --rolling-from $(PREVIOUS_BUILD)

bench: build ## Print the figures that we judge speed by. It takes 32 quiet cores
	@scripts/bench

release: ## Pack the programs, the manual and deploy/ into an archive in bin/
	@rm -f bin/kiteline-*.tar.gz
	@go run ./scripts/release

licences: ## Rewrite THIRD-PARTY.md after a change of the dependencies
	go run ./scripts/release -licences

tools:
	@scripts/need ffmpeg chromium espeak-ng varnish varnish-vmod-digest nginx firefox-esr iproute2 nftables ceph-mon ceph-osd radosgw curl openssl etcd-server prometheus $(GSTREAMER) $(FONTS)

# The Go example is built from the module cache.
modules:
	go mod download

clean: ## Remove what was built. Recordings in data/ are kept
	rm -rf bin web/node_modules web/types $(LIBDATACHANNEL) $(NODE_WEBRTC)

$(WEB_TOOLS): web/package-lock.json
	@scripts/need npm
	cd web && npm ci --no-audit --no-fund

$(LINT):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)

$(ETCD): go.mod
	go build -o $@ go.etcd.io/etcd/server/v3 && touch $@

$(LIBDATACHANNEL): e2e/testdata/libdatachannel/package-lock.json
	cd $(@D) && npm ci --no-audit --no-fund || echo "The tests run without libdatachannel."

$(NODE_WEBRTC): e2e/testdata/phone/package-lock.json
	cd $(@D) && npm ci --no-audit --no-fund

$(FFMPEG_WHIP):
	command -v micromamba >/dev/null && timeout 600 micromamba create -q -y -p $(abspath $@) -c conda-forge 'ffmpeg=9.*=gpl*' || \
		{ rm -rf $@; echo "The tests run without FFmpeg's WHIP muxer, which takes micromamba to install."; }

# It waits for the other, since the two share micromamba's cache.
$(HELM): | $(FFMPEG_WHIP)
	command -v micromamba >/dev/null && timeout 600 micromamba create -q -y -p $(abspath $@) -c conda-forge 'kubernetes-helm=4.*' || \
		{ rm -rf $@; echo "The tests run without the Helm chart's, since Helm takes micromamba to install."; }

bin/tools/previous-%/kiteline:
	git cat-file -e $* || { echo "The tests run without an upgrade from $*, since this clone lacks that commit."; exit; }; \
		tree=$$(mktemp -d) && trap 'rm -rf $$tree' EXIT && git archive $* | tar -x -C $$tree && \
		CGO_ENABLED=0 go build -C $$tree -o $(abspath $(@D))/ ./cmd/...

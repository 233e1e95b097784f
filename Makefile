GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/dedupvol/$(GOLANGCI_LINT_VERSION)/golangci-lint
TYPESCRIPT_VERSION := 5.9.3
PLATFORMS := linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64

# Tests run the code that is released, which has no C dependency.
export CGO_ENABLED := 0

# The tests compile faster without debug information and vet, which golangci-lint runs.
test test-unit test-race test-processes test-upgrade simulate lint: export GOFLAGS += -trimpath -vet=off -gcflags=all=-dwarf=false

.PHONY: build
build:
	go build -o bin/dedupvol ./cmd/dedupvol

# Requires zip and GNU tar.
.PHONY: release
release:
	deploy/build-release $(PLATFORMS)

.PHONY: generate
generate:
	go generate ./...

.PHONY: test
test:
	$(MAKE) --jobs=1 test-unit test-processes simulate
	$(MAKE) test-upgrade UPGRADE_TESTS='AfterCrash|Rolling'

UNIT_PACKAGES := ./client/... ./cmd/... ./internal/...
.PHONY: test-unit
test-unit:
	go test $(UNIT_PACKAGES)

# Requires a C compiler.
.PHONY: test-race
test-race:
	scripts/test-race $(UNIT_PACKAGES)

# One package at a time, because each has a test that must not compete for the CPU.
# The test cache cannot see the sources of the binary that these tests build.
.PHONY: test-processes
test-processes:
	go test -count=1 -p 1 -timeout 20m ./test/...

# Requires Node.js, and Chromium on PATH or in $CHROMIUM.
.PHONY: test-browser
test-browser: build
	cd test/browser && npm install --no-package-lock --no-audit --no-fund && node --test

# Requires promtool.
.PHONY: test-alerts
test-alerts:
	promtool check rules deploy/alerts.yaml
	promtool test rules deploy/alerts_test.yaml

.PHONY: acceptance
acceptance:
	go test ./test/acceptance -v -count=1 -timeout 30m -full

# Example: make soak SOAK_FLAGS='-seed 41 -parallel 2'
.PHONY: soak
soak:
	go test ./test/faults -v -count=1 -timeout 0 -run TestSoak -soak-faults 1000 $(SOAK_FLAGS)

# For a machine without Go: copy bin/soak there, and run in it
#   ./faults.test -prebuilt "$PWD" -test.v -test.timeout 0 -test.run TestSoak -soak-faults 1000
.PHONY: build-soak
build-soak:
	go build -o bin/soak/dedupvol ./cmd/dedupvol
	go build -tags faultinject -o bin/soak/dedupvol-faultinject ./cmd/dedupvol
	go test -c -o bin/soak/ ./test/faults ./test/upgrade

# Builds the releases from the git history. The last one is that from which a rolling upgrade starts.
RELEASED_BINARIES := $(patsubst %,bin/released/%/dedupvol,ad0dd7d 704c5f7 e20d869 e0dbde8)
.PHONY: test-upgrade
test-upgrade: $(RELEASED_BINARIES)
	go test ./test/upgrade -v -count=1 -timeout 30m -run '$(UPGRADE_TESTS)' \
		-released '$(abspath $^)' -previous '$(abspath $(lastword $^))'

# The build has the settings of the tests' own, so that it finds the dependencies in the cache.
bin/released/%/dedupvol:
	source=$$(mktemp -d) && trap 'rm -r "$$source"' EXIT && git archive $* | tar -x -C "$$source" && \
		go build -C "$$source" -o $(abspath $@) ./cmd/dedupvol

.PHONY: measure-upgrade
measure-upgrade: $(lastword $(RELEASED_BINARIES))
	go test ./test/upgrade -run '^$$' -bench . -benchtime 1x -count 3 -timeout 0 -previous $(abspath $<)

.PHONY: measure-faults
measure-faults:
	go test ./test/faults -run '^$$' -bench . -skip Coded -benchtime 1x -count 3 -timeout 0

# Destroys each pair of 8 hosts and a zone of 24, and interrupts an encoding at each step in each way.
.PHONY: test-erasure
test-erasure:
	go test ./test/faults -v -count=1 -timeout 0 -run 'Encoding|Destroyed|Parity' -exhaustive

# Example: make measure-erasure CORPUS=/directory/of/build/outputs
.PHONY: measure-erasure
measure-erasure: $(firstword $(RELEASED_BINARIES))
	go test ./test/faults -run '^$$' -bench Coded -benchtime 1x -timeout 0 \
		-corpus $(abspath $(CORPUS)) -released $(abspath $<)

# Records the current disk format. Once a fixture is released, give the next one another FIXTURE name.
FIXTURE := format-5
.PHONY: fixture
fixture:
	go test ./internal/server -count=1 -run=TestDataDirectories -write-fixture=$(FIXTURE)

# Records the encodings of the current, unreleased versions.
.PHONY: golden
golden:
	go test ./internal/testsupport/formats -count=1 -update

.PHONY: lint
lint: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) run
	npx --yes --package typescript@$(TYPESCRIPT_VERSION) tsc --checkJs --strict --project internal/api/statuspage

$(GOLANGCI_LINT):
	GOBIN=$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# Requires spin and gcc.
.PHONY: model
model:
	model/check
	model/check-handshake
	model/check-trees

.PHONY: demo
demo: build
	scripts/demo.sh

# Example: make compare SYSTEMS='native minio-single' WORKLOADS="small-new 'mixed --rate 300'"
.PHONY: compare
compare: build
	scripts/compare.sh $(WORKLOADS)

# Each installs third-party clients with micromamba. Example: make test-s3-clients TESTS='restic s3fs'
.PHONY: test-s3-clients test-registry-clients test-cache-clients
test-s3-clients test-registry-clients test-cache-clients: build
	scripts/$@ $(TESTS)

# See docs/internals/simulation.md.
SIMULATE := go run ./internal/testsupport/simulation/simulate -first $(or $(SEED),1)

.PHONY: simulate replay mutations
simulate:
	$(SIMULATE) -seeds $(or $(SEEDS),200)

replay:
	$(SIMULATE) -replay -log-level $(or $(LOG_LEVEL),info) -mutations '$(MUTATION)'

mutations:
	$(SIMULATE) -seeds $(or $(SEEDS),5000) -mutations '$(or $(MUTATION),.)'

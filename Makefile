GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/dedupvol/$(GOLANGCI_LINT_VERSION)/golangci-lint

.PHONY: build
build:
	CGO_ENABLED=0 go build -o bin/dedupvol ./cmd/dedupvol

.PHONY: generate
generate:
	go generate ./...

.PHONY: test
test:
	go test ./...

.PHONY: lint
lint: $(GOLANGCI_LINT)
	go vet ./...
	$(GOLANGCI_LINT) run

$(GOLANGCI_LINT):
	GOBIN=$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# Requires spin and gcc.
.PHONY: model
model:
	model/check

.PHONY: demo
demo: build
	scripts/demo.sh

# Example: make compare SYSTEMS='native minio-single' WORKLOADS="small-new 'mixed --rate 300'"
.PHONY: compare
compare: build
	scripts/compare.sh $(WORKLOADS)

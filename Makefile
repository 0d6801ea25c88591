GO ?= go
GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/tools/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint

.PHONY: build test test-unit test-process lint model generate clean

build:
	CGO_ENABLED=0 $(GO) build -o bin/cairn ./cmd/cairn

test: test-unit test-process

# Package tests and the simulator's fixed seeds, under the race detector.
test-unit:
	$(GO) test -race -timeout 30m $$($(GO) list ./... | grep -v /test/)

# Scenarios on real processes, sockets and disks.
test-process:
	$(GO) test -p 1 -timeout 60m ./test/...

lint: $(GOLANGCI_LINT)
	$(GO) vet ./...
	$(GOLANGCI_LINT) run ./...

$(GOLANGCI_LINT):
	GOBIN=$(abspath $(dir $@)) $(GO) install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# Needs Spin and a C compiler.
model:
	model/check.sh

generate:
	proto/generate.sh

clean:
	rm -rf bin dist

GO ?= go
VERSION ?= $(shell git describe --tags --match "v[0-9]*" --always --dirty 2>/dev/null)
BINARY ?= bin/cairn
PLATFORMS ?= linux/amd64 linux/arm64 darwin/arm64
GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/tools/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
CORES := $(shell nproc 2>/dev/null || echo 1)
# Each package of process tests runs several networks, so it gets ten cores.
PROCESS_TEST_JOBS ?= $(shell echo $$(($(CORES) < 20 ? 1 : $(CORES) / 10)))
# A network needs 400 to 2,000 disk writes per second, so each package runs at most four at once on a disk, and eight in memory.
# See journal/bugs/process-tests-on-a-slow-disk.md.
DISK_NETWORKS ?= $(shell echo $$(($(CORES) < 4 ? $(CORES) : 4)))
MEMORY_NETWORKS ?= $(shell echo $$(($(CORES) < 8 ? $(CORES) : 8)))
# The networks of these packages are always on disk. The others use MEMORY_DIRECTORY, if the machine has one with 32 GiB free.
DISK_PACKAGES := /test/(promises|scenarios|upgrade)$$
MEMORY_DIRECTORY ?= $(shell df -Pk /dev/shm 2>/dev/null | awk 'NR == 2 && $$4 >= 32 * 1024 * 1024 { print "/dev/shm" }')
# Under the race detector, the simulator's package needs about an hour of CPU time. See journal/tests-on-two-cores.md.
UNIT_TEST_TIMEOUT ?= $(shell echo $$(($(CORES) < 8 ? 360 : 90)))m
FUZZ_TIME ?= 5000x
PYTHON_TOOLS := bin/tools/python
# Each script of a known bug gets three cores.
KNOWN_BUG_JOBS ?= $(shell echo $$(($(CORES) < 6 ? 1 : $(CORES) / 3)))

.PHONY: build release test test-unit test-process test-process-disk test-process-memory lint fuzz known-bugs record mutations model generate clean

build:
	CGO_ENABLED=0 $(GO) build -trimpath -ldflags "-X github.com/corvane-pay/cairn/internal/version.release=$(VERSION)" -o "$(BINARY)" ./cmd/cairn

# Archives and their checksums, in dist/.
release:
	packaging/release.sh "$(VERSION)" $(PLATFORMS)

test: test-unit test-process

# Package tests and the simulator's fixed seeds, under the race detector.
test-unit:
	$(GO) test -race -timeout $(UNIT_TEST_TIMEOUT) $$($(GO) list ./... | grep -v /test/)

# Scenarios on real processes, sockets and disks.
test-process:
	$(MAKE) --keep-going -j $(if $(MEMORY_DIRECTORY),$(PROCESS_TEST_JOBS),1) test-process-disk test-process-memory

test-process-disk:
	$(GO) test -p $(PROCESS_TEST_JOBS) -parallel $(DISK_NETWORKS) -timeout 60m $$($(GO) list ./test/... | grep -E '$(DISK_PACKAGES)')

test-process-memory:
	$(GO) test -p $(PROCESS_TEST_JOBS) $(if $(MEMORY_DIRECTORY),-exec "env TMPDIR=$(MEMORY_DIRECTORY)" -parallel $(MEMORY_NETWORKS),-parallel $(DISK_NETWORKS)) \
		-timeout 60m $$($(GO) list ./test/... | grep -vE '$(DISK_PACKAGES)')

lint: $(GOLANGCI_LINT)
	$(GO) vet ./...
	$(GOLANGCI_LINT) run ./...

$(GOLANGCI_LINT):
	GOBIN=$(abspath $(dir $@)) $(GO) install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# Every fuzzer, for FUZZ_TIME each.
fuzz:
	GO=$(GO) test/fuzz.sh $(FUZZ_TIME)

# Lints the scripts of the open bugs, and requires that each still shows its bug. They need root, Python 3.11, minio and strace.
# KNOWN_BUGS is a regular expression that selects scripts, such as api/stale.
known-bugs: $(PYTHON_TOOLS)/requirements.txt
	$(PYTHON_TOOLS)/bin/ruff check --no-cache test/knownbugs test/record test/measurements
	$(GO) test -v -count=1 -parallel $(KNOWN_BUG_JOBS) -timeout 0 ./test/knownbugs -knownbugs.python $(abspath $(PYTHON_TOOLS))/bin/python -run "StillShows/$(KNOWN_BUGS)"

# Records what clients send and receive under every fault, and checks it against the guarantees. Each of the three runs takes 2 to 3 minutes.
record: SEED := $(shell date +%s)
record: build $(PYTHON_TOOLS)/requirements.txt
	$(PYTHON_TOOLS)/bin/ruff check --no-cache test/record
	for flags in "--topology small --falsify" "--topology sharded" "--topology seven --upgrade"; do \
		$(PYTHON_TOOLS)/bin/python -B test/record/check_promises.py --binary $(abspath $(BINARY)) --seed $(SEED) $$flags || exit; done

$(PYTHON_TOOLS)/requirements.txt: test/knownbugs/requirements.txt
	python3 -m venv $(PYTHON_TOOLS)
	$(PYTHON_TOOLS)/bin/pip install --quiet --requirement $<
	cp $< $@

# Compiles each deliberate bug into the product, and requires that its test fails. MUTATIONS is a regular expression that selects bugs.
mutations:
	$(GO) test -v -count=1 -parallel 2 -timeout 60m ./test/mutations -mutations.run -run "FailsItsTest/$(MUTATIONS)"

# Needs Spin and a C compiler. MODEL_CASES is a regular expression that selects cases.
model:
	model/check.sh "$(MODEL_CASES)"

generate:
	proto/generate.sh
	$(GO) run ./internal/cli/docgen > docs/reference/cli.md

clean:
	rm -rf bin dist

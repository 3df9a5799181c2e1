PROTOS ?= $(notdir $(wildcard internal/base/protocol/*.proto))
PREFIX ?= /usr/local
RELEASE = hotsplit-$(shell git describe --tags --match 'v*' --always --dirty)-$(shell go env GOOS)-$(shell go env GOARCH)

.PHONY: simulate build install dist compare demo test test-quick test-race test-race-controller test-chaos test-known-issues lint generate

build:
	CGO_ENABLED=0 go build -trimpath -o bin/hotsplit ./cmd/hotsplit

install: build
	install -d $(DESTDIR)$(PREFIX)/bin
	install bin/hotsplit $(DESTDIR)$(PREFIX)/bin/hotsplit

dist: build
	rm -rf dist
	mkdir -p dist/$(RELEASE)/bin
	cp bin/hotsplit dist/$(RELEASE)/bin
	cp -r $(wildcard *.md) LICENSE docs journal deploy dist/$(RELEASE)
	cd dist && tar -czf $(RELEASE).tar.gz $(RELEASE) && rm -r $(RELEASE) && sha256sum *.tar.gz > SHA256SUMS

demo: build
	bin/hotsplit demo

# Needs 16 CPUs: eight for the servers and eight for the load generator.
compare: build
	scripts/install-peers.sh
	go -C peers build -o ../bin/hotsplit-peers ./cmd/hotsplit-peers
	PATH="$$PATH:/usr/sbin:$(CURDIR)/.cache/peers/bin" bin/hotsplit-peers $(ARGS)

# Most packages start several clusters. With one package for each CPU, their stores starve beyond the 2 s request timeout.
PARALLEL_PACKAGE_COUNT := $(shell echo $$((2 + $$(nproc) / 6)))
# On two cores the simulation takes about 35 minutes.
TEST_TIMEOUT := $(shell [ $$(nproc) -lt 4 ] && echo 60m || echo 30m)
# These take longest, so they start first.
SLOW_PACKAGES := ./test/operations ./internal/sql/sqlengine ./test/clients
test:
	scripts/install-test-dependencies.sh
	go build ./...
	go test -p $(PARALLEL_PACKAGE_COUNT) -timeout $(TEST_TIMEOUT) $(SLOW_PACKAGES) ./...
	go -C peers test ./...

# The unit tests that need only Go. The omitted packages take over 20 s each.
test-quick:
	go test $$(go list $(addprefix ./internal/,base/... control/... data/... kv/... sql/...) | grep -vE '/(dashboard|placement|sqlengine|store)$$')

# The core packages whose tests run them inside the test process. Package placement has no goroutines.
# Three run at a time, the longest first. All at once can starve each other beyond the product's timeouts.
RACE_PACKAGES := sql/sqlengine kv/statemachine kv/txn kv/raftlog base/transport base/workerpool kv/scan \
	kv/hotspot kv/multiraft kv/partitionmap kv/restartmarker kv/rowlock kv/slowness kv/sequence sql/fastpath sql/mysqlserver
# These insert all their rows in one commit, which the race detector slows beyond the product's timeouts.
RACE_SKIPS := LargeScansSurvive|SnapshotLimitIgnores|TopRowsCostDoesNotGrow|ScannedKeyLimitIgnores
# These run many timers in synctest bubbles, so they get one thread; see test-race-controller.
RACE_TIMER_PACKAGES := control/controlclient kv/admission kv/barrier kv/kvclient
test-race: test-race-controller
	GOMAXPROCS=1 go test -race -p 4 -timeout 15m $(addprefix ./internal/,$(RACE_TIMER_PACKAGES))
	go build -race $(addprefix ./internal/,$(RACE_PACKAGES))
	go test -race -p 3 -timeout 15m -skip '$(RACE_SKIPS)' $(addprefix ./internal/,$(RACE_PACKAGES))
	go test -race -parallel 8 -timeout 20m ./internal/kv/store

# The race detector can crash if two threads run timers of one synctest bubble (https://go.dev/issue/78156).
# The controller's tests have thousands of those, so each gets a process with one thread.
RACE_BINARY := $(CURDIR)/.cache/controller-race.test
test-race-controller:
	go test -race -c -o $(RACE_BINARY) ./internal/control/controller
	cd internal/control/controller && names=$$($(RACE_BINARY) -test.list '^Test') && printf '^%s$$\n' $$names | \
		GOMAXPROCS=1 xargs -P "$$(nproc)" -n 1 $(RACE_BINARY) -test.timeout 15m -test.run

test-chaos:
	HOTSPLIT_ALL_FAULTS=1 go test -timeout 15m -run '^TestAllFaults$$' ./test/chaos

# The scripts of open bugs. Those in testdata/limits also need HOTSPLIT_FULL_SIZE=1, root and nine idle CPUs.
test-known-issues:
	HOTSPLIT_KNOWN_ISSUES=1 go test -v -timeout 60m -parallel $(PARALLEL_PACKAGE_COUNT) ./test/knownissues

lint:
	go vet ./...
	golangci-lint run
	cd peers && go vet ./... && golangci-lint run

# Messages off the data path get only one encoder and one decoder. The reflective ones of
# package proto would refuse their strings, which may hold bytes that are not UTF-8.
CONTROL_PROTOS := $(addsuffix .proto,accounts activity controller controllerstate kill monitoring namedlock survey witness)
CONTROL_FEATURES := marshal+unmarshal+size
DATA_FEATURES := marshal+unmarshal+unmarshal_unsafe+size+clone+equal+pool,pool=github.com/hotsplit/hotsplit/internal/base/protocol.WriteRequest

# Requires protoc (Debian package protobuf-compiler).
generate: $(addprefix generate-,$(PROTOS))

generate-%:
	cd internal/base/protocol && protoc \
		--plugin=protoc-gen-go="$$(go tool -n protoc-gen-go)" \
		--plugin=protoc-gen-go-vtproto="$$(go tool -n protoc-gen-go-vtproto)" \
		--go_out=paths=source_relative:. \
		--go-vtproto_out=paths=source_relative,features=$(if $(filter $*,$(CONTROL_PROTOS)),$(CONTROL_FEATURES),$(DATA_FEATURES)):. \
		$*

# Runs SEEDS random fault simulations from seed SEED, one on each core at a time.
SEED ?= 1
SEEDS ?= 1000
simulate:
	go test ./internal/tool/simulation -count=1 -timeout=0 -v -run '^TestRandomFaults$$' -seed $(SEED) -seeds $(SEEDS)

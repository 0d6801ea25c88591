version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
        - github.com/corvane-pay/cairn/internal/async.Sleep # Its error is the context's.
    nolintlint:
      require-explanation: true
      require-specific: true
    # Code that runs in the simulator takes time from its event loop.
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker|Tick)$
          msg: take time from eventloop.Loop
    # Imports point downward only. docs/internals/architecture.md lists the layers.
    # A final $ makes an entry match one package instead of a prefix.
    depguard:
      rules:
        utilities:
          files: ["**/internal/{async,cpucache,hostdial,cputime,multihash,node/clock,node/sysmon,eventloop,hugepage,protocol/codec,ring,version}/*.go", "**/proto/cairn/v1/*.go", "!$test"]
          deny:
            - &other-packages
              pkg: github.com/corvane-pay/cairn
              desc: imports point downward only
        formats:
          files: ["**/internal/{engine,protocol,protocol/accumulator,protocol/formats,protocol/merkle,protocol/protocoltest,protocol/v4,recovery,replica/timing}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/cpucache$
            - github.com/corvane-pay/cairn/internal/multihash$
            - github.com/corvane-pay/cairn/internal/ring$
            - github.com/corvane-pay/cairn/internal/recovery$
          deny:
            - *other-packages
        state-machines:
          files: ["**/internal/{ledger/chain,replica/consensus}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/engine$
            - github.com/corvane-pay/cairn/internal/recovery$
            - github.com/corvane-pay/cairn/internal/replica/timing$
            - github.com/corvane-pay/cairn/internal/cpucache$
          deny:
            - *other-packages
            - pkg: os
              desc: pure state machines do no I/O
            - pkg: net
              desc: pure state machines do no I/O
        version-4:
          files: ["**/internal/ledger/v4/**/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/engine$
            - github.com/corvane-pay/cairn/internal/cpucache$
            - github.com/corvane-pay/cairn/internal/multihash$
            - github.com/corvane-pay/cairn/internal/ring$
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/recovery$
            - github.com/corvane-pay/cairn/internal/ledger/v4/
          deny:
            - *other-packages
            - pkg: os
              desc: version 4's libraries do no I/O
            - pkg: net
              desc: version 4's libraries do no I/O
        conversion:
          files: ["**/internal/ledger/convert/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/ledger/chain$
            - github.com/corvane-pay/cairn/internal/ledger/v4/
          deny:
            - *other-packages
            - pkg: os
              desc: the conversion is a pure function
        savepoints:
          files: ["**/internal/storage/savepoint/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/cpucache$
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/ledger/v4/manifest$
            - github.com/corvane-pay/cairn/internal/ledger/v4/pieces$
            - github.com/corvane-pay/cairn/internal/storage$
          deny:
            - *other-packages
        operator-formats:
          files: ["**/internal/{clientlib/apitls,fault,ops/loadhistory,ops/access,ops/admin,node/budget,ops/config,ops/health,node/resources,ops/trace,ops/netdir,ops/table}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/cputime$
            - github.com/corvane-pay/cairn/internal/ops/health$
            - github.com/corvane-pay/cairn/proto/cairn/v1$
            - github.com/corvane-pay/cairn/internal/ops/access$
            - github.com/corvane-pay/cairn/internal/clientlib/apitls$
            - github.com/corvane-pay/cairn/internal/ops/config$
            - github.com/corvane-pay/cairn/internal/fault$
          deny:
            - *other-packages
        storage-and-transport:
          files: ["**/internal/{genesis,peer,storage,storage/columnzip,storage/history,storage/historystore}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/ledger/v4/
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/hostdial$
            - github.com/corvane-pay/cairn/internal/cpucache$
            - github.com/corvane-pay/cairn/internal/hugepage$
            - github.com/corvane-pay/cairn/internal/multihash$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/ledger/chain$
            - github.com/corvane-pay/cairn/internal/fault$
            - github.com/corvane-pay/cairn/internal/storage$
            - github.com/corvane-pay/cairn/internal/storage/columnzip$
          deny:
            - *other-packages
        replica-components:
          files: ["**/internal/{replica/ledger,replica/delivery,replica/sources,replica/statesync}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/engine$
            - github.com/corvane-pay/cairn/internal/replica/sources$
            - github.com/corvane-pay/cairn/internal/cpucache$
            - github.com/corvane-pay/cairn/internal/multihash$
            - github.com/corvane-pay/cairn/internal/ledger/chain$
            - github.com/corvane-pay/cairn/internal/eventloop$
            - github.com/corvane-pay/cairn/internal/peer$
            - github.com/corvane-pay/cairn/internal/storage$
          deny:
            - *other-packages
        streaming:
          files: ["**/internal/replica/streaming/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/engine$
            - github.com/corvane-pay/cairn/internal/ledger/v4/inbox$
            - github.com/corvane-pay/cairn/internal/ledger/v4/stream$
            - github.com/corvane-pay/cairn/internal/eventloop$
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/recovery$
            - github.com/corvane-pay/cairn/internal/replica/sources$
            - github.com/corvane-pay/cairn/internal/ring$
          deny:
            - *other-packages
        engines:
          files: ["**/internal/replica/engines/*/**.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/storage/savepoint$
            - github.com/corvane-pay/cairn/internal/replica/streaming$
            - github.com/corvane-pay/cairn/internal/multihash$
            - github.com/corvane-pay/cairn/internal/fault$
            - github.com/corvane-pay/cairn/internal/ledger
            - github.com/corvane-pay/cairn/internal/genesis$
            - github.com/corvane-pay/cairn/internal/replica/ledger$
            - github.com/corvane-pay/cairn/internal/engine$
            - github.com/corvane-pay/cairn/internal/replica/engines/
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/eventloop$
            - github.com/corvane-pay/cairn/internal/peer$
            - github.com/corvane-pay/cairn/internal/replica/delivery$
            - github.com/corvane-pay/cairn/internal/replica/sources$
            - github.com/corvane-pay/cairn/internal/replica/statesync$
            - github.com/corvane-pay/cairn/internal/storage$
          deny:
            - *other-packages
        replica:
          files: ["**/internal/{replica,replica/batchlog,replica/catchup,replica/drafts,replica/mempool,replica/proposer}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/engine$
            - github.com/corvane-pay/cairn/internal/replica/engines/versions$
            - github.com/corvane-pay/cairn/internal/recovery$
            - github.com/corvane-pay/cairn/internal/replica/timing$
            - github.com/corvane-pay/cairn/internal/replica/consensus$
            - github.com/corvane-pay/cairn/internal/replica/batchlog$
            - github.com/corvane-pay/cairn/internal/replica/catchup$
            - github.com/corvane-pay/cairn/internal/replica/drafts$
            - github.com/corvane-pay/cairn/internal/replica/mempool$
            - github.com/corvane-pay/cairn/internal/replica/proposer$
            - github.com/corvane-pay/cairn/internal/eventloop$
            - github.com/corvane-pay/cairn/internal/multihash$
            - github.com/corvane-pay/cairn/internal/peer$
            - github.com/corvane-pay/cairn/internal/storage$
          deny:
            - *other-packages
        client:
          files: ["**/internal/{clientlib/apiconv,clientlib/nodepool,clientlib/receipt}/*.go", "**/client/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/ledger/v4/manifest$
            - github.com/corvane-pay/cairn/internal/ledger/v4/account$
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/engine$
            - github.com/corvane-pay/cairn/internal/hostdial$
            - github.com/corvane-pay/cairn/internal/clientlib/apitls$
            - github.com/corvane-pay/cairn/internal/clientlib/apiconv$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/ledger/chain$
            - github.com/corvane-pay/cairn/internal/clientlib/nodepool$
            - github.com/corvane-pay/cairn/internal/clientlib/receipt$
            - github.com/corvane-pay/cairn/proto/cairn/v1$
          deny:
            - *other-packages
        client-services:
          files: ["**/internal/{ops/governance,ops/maintenance,ops/netclient,ops/netstatus,ops/web}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/ledger/v4/partition$
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/recovery$
            - github.com/corvane-pay/cairn/internal/ops/health$
            - github.com/corvane-pay/cairn/internal/ops/access$
            - github.com/corvane-pay/cairn/client$
            - github.com/corvane-pay/cairn/internal/clientlib/apiconv$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/ops/config$
            - github.com/corvane-pay/cairn/internal/ops/netdir$
            - github.com/corvane-pay/cairn/internal/ops/netstatus$
            - github.com/corvane-pay/cairn/proto/cairn/v1$
          deny:
            - *other-packages
        api:
          files: ["**/internal/node/api/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/engine$
            - github.com/corvane-pay/cairn/internal/replica/engines/versions$
            - github.com/corvane-pay/cairn/internal/replica/timing$
            - github.com/corvane-pay/cairn/internal/ops/access$
            - github.com/corvane-pay/cairn/internal/clientlib/apitls$
            - github.com/corvane-pay/cairn/internal/node/budget$
            - github.com/corvane-pay/cairn/internal/clientlib/apiconv$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/cpucache$
            - github.com/corvane-pay/cairn/internal/replica/consensus$
            - github.com/corvane-pay/cairn/internal/storage/history$
            - github.com/corvane-pay/cairn/internal/clientlib/nodepool$
            - github.com/corvane-pay/cairn/internal/clientlib/receipt$
            - github.com/corvane-pay/cairn/internal/replica$
            - github.com/corvane-pay/cairn/internal/storage$
            - github.com/corvane-pay/cairn/proto/cairn/v1$
          deny:
            - *other-packages
        node:
          files: ["**/internal/{node,node/host,ops/offline}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/protocol
            - github.com/corvane-pay/cairn/internal/engine$
            - github.com/corvane-pay/cairn/internal/replica/engines/versions$
            - github.com/corvane-pay/cairn/internal/node/resources$
            - github.com/corvane-pay/cairn/internal/replica/timing$
            - github.com/corvane-pay/cairn/internal/ops/health$
            - github.com/corvane-pay/cairn/internal/ops/maintenance$
            - github.com/corvane-pay/cairn/proto/cairn/v1$
            - github.com/corvane-pay/cairn/internal/ops/access$
            - github.com/corvane-pay/cairn/internal/clientlib/apitls$
            - github.com/corvane-pay/cairn/internal/node/budget$
            - github.com/corvane-pay/cairn/client$
            - github.com/corvane-pay/cairn/internal/ops/admin$
            - github.com/corvane-pay/cairn/internal/node/api$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/ledger/chain$
            - github.com/corvane-pay/cairn/internal/ops/config$
            - github.com/corvane-pay/cairn/internal/replica/consensus$
            - github.com/corvane-pay/cairn/internal/eventloop$
            - github.com/corvane-pay/cairn/internal/fault$
            - github.com/corvane-pay/cairn/internal/genesis$
            - github.com/corvane-pay/cairn/internal/node/clock$
            - github.com/corvane-pay/cairn/internal/node/sysmon$
            - github.com/corvane-pay/cairn/internal/cputime$
            - github.com/corvane-pay/cairn/internal/node/host$
            - github.com/corvane-pay/cairn/internal/hugepage$
            - github.com/corvane-pay/cairn/internal/ops/netclient$
            - github.com/corvane-pay/cairn/internal/ops/netdir$
            - github.com/corvane-pay/cairn/internal/ops/netstatus$
            - github.com/corvane-pay/cairn/internal/clientlib/nodepool$
            - github.com/corvane-pay/cairn/internal/peer$
            - github.com/corvane-pay/cairn/internal/replica$
            - github.com/corvane-pay/cairn/internal/replica/statesync$
            - github.com/corvane-pay/cairn/internal/storage$
            - github.com/corvane-pay/cairn/internal/ops/trace$
            - github.com/corvane-pay/cairn/internal/version$
            - github.com/corvane-pay/cairn/internal/ops/web$
            - github.com/corvane-pay/cairn/internal/ops/offline$
            - github.com/corvane-pay/cairn/internal/storage/history$
            - github.com/corvane-pay/cairn/internal/storage/historystore$
          deny:
            - *other-packages
        audit:
          files: ["**/internal/ops/audit/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/protocol/codec$
            - github.com/corvane-pay/cairn/client$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/genesis$
            - github.com/corvane-pay/cairn/internal/ops/loadhistory$
            - github.com/corvane-pay/cairn/internal/ops/netclient$
            - github.com/corvane-pay/cairn/internal/ops/netdir$
            - github.com/corvane-pay/cairn/internal/clientlib/nodepool$
            - github.com/corvane-pay/cairn/internal/protocol$
            - github.com/corvane-pay/cairn/internal/protocol/accumulator$
            - github.com/corvane-pay/cairn/internal/protocol/merkle$
            - github.com/corvane-pay/cairn/internal/protocol/v4$
            - github.com/corvane-pay/cairn/internal/ops/trace$
            - github.com/corvane-pay/cairn/proto/cairn/v1$
          deny:
            - pkg: github.com/corvane-pay/cairn
              desc: the audit shares no execution code with the node
        tools:
          files: ["**/internal/{lab/bench,lab/breakdown,lab/demo,lab/loadgen,lab/localnet,lab/sim,lab/testnet,lab/voterbench,lab/deploy,cli/doctor}/*.go", "!$test"]
          deny:
            - pkg: github.com/corvane-pay/cairn/internal/cli$
            - pkg: github.com/corvane-pay/cairn/test
        tests-of-formats:
          files: ["**/internal/{protocol,protocol/codec,protocol/merkle}/*_test.go"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/protocol
          deny:
            - *other-packages
        tests-below-api:
          files: ["**/internal/{fault,replica/ledger,ledger/chain,genesis,eventloop,peer,replica,replica/consensus,replica/delivery,replica/statesync,storage,storage/history,storage/historystore}/*_test.go"]
          deny:
            - pkg: github.com/corvane-pay/cairn/client
            - pkg: github.com/corvane-pay/cairn/internal/clientlib/
            - pkg: github.com/corvane-pay/cairn/internal/node/api
            - pkg: github.com/corvane-pay/cairn/internal/node$
            - pkg: github.com/corvane-pay/cairn/proto/
        tests-below-replica:
          files: ["**/internal/{fault,replica/ledger,ledger/chain,genesis,eventloop,peer,replica/consensus,replica/delivery,replica/statesync,storage,storage/history,storage/historystore}/*_test.go"]
          deny:
            - pkg: github.com/corvane-pay/cairn/internal/replica$
        unassigned:
          files:
            - "**/internal/**/*.go"
            - "!$test"
            - "!**/internal/{async,cpucache,hostdial,cputime,multihash,node/clock,node/sysmon,eventloop,hugepage,protocol/codec,ring,version}/*.go"
            - "!**/internal/{engine,protocol,protocol/accumulator,protocol/formats,protocol/merkle,protocol/protocoltest,protocol/v4,recovery,replica/timing}/*.go"
            - "!**/internal/ledger/v4/**/*.go"
            - "!**/internal/ledger/convert/*.go"
            - "!**/internal/storage/savepoint/*.go"
            - "!**/internal/{ledger/chain,replica/consensus}/*.go"
            - "!**/internal/{clientlib/apitls,fault,ops/loadhistory,ops/access,ops/admin,node/budget,ops/config,ops/health,node/resources,ops/trace,ops/netdir,ops/table}/*.go"
            - "!**/internal/{genesis,peer,storage,storage/columnzip,storage/history,storage/historystore}/*.go"
            - "!**/internal/{replica/ledger,replica/delivery,replica/sources,replica/statesync}/*.go"
            - "!**/internal/replica/streaming/*.go"
            - "!**/internal/replica/engines/*/**.go"
            - "!**/internal/{replica,replica/batchlog,replica/catchup,replica/drafts,replica/mempool,replica/proposer}/*.go"
            - "!**/internal/{clientlib/apiconv,clientlib/nodepool,clientlib/receipt}/*.go"
            - "!**/internal/{ops/governance,ops/maintenance,ops/netclient,ops/netstatus,ops/web}/*.go"
            - "!**/internal/node/api/*.go"
            - "!**/internal/{node,node/host,ops/offline}/*.go"
            - "!**/internal/ops/audit/*.go"
            - "!**/internal/{lab/bench,lab/breakdown,lab/demo,lab/loadgen,lab/localnet,lab/sim,lab/testnet,lab/voterbench,lab/deploy,cli/doctor}/*.go"
            - "!**/internal/{cli,cli/docgen}/*.go"
          deny:
            - pkg: github.com/corvane-pay/cairn
              desc: add the importing package to a layer in .golangci.yml
  exclusions:
    generated: strict
    rules:
      - linters: [forbidigo]
        path-except: internal/(engine/|protocol/|replica/|ledger/v4/|ledger/(chain/)?[^/]+$)
      # Code that writes checks Close explicitly; a deferred Close releases a reader or a lock.
      - linters: [errcheck]
        source: ^\s*defer .*Close\(\)$
      - linters: [forbidigo]
        path: _test\.go

formatters:
  enable: [gofmt, goimports]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

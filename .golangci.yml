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
          files: ["**/internal/{async,codec,cputime,eventloop,hugepage,version}/*.go", "**/proto/cairn/v1/*.go", "!$test"]
          deny:
            - &other-packages
              pkg: github.com/corvane-pay/cairn
              desc: imports point downward only
        formats:
          files: ["**/internal/{merkle,protocol,protocol/protocoltest}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/codec$
            - github.com/corvane-pay/cairn/internal/merkle$
            - github.com/corvane-pay/cairn/internal/protocol$
          deny:
            - *other-packages
        state-machines:
          files: ["**/internal/{chain,consensus}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/codec$
            - github.com/corvane-pay/cairn/internal/merkle$
            - github.com/corvane-pay/cairn/internal/protocol$
          deny:
            - *other-packages
            - pkg: os
              desc: pure state machines do no I/O
            - pkg: net
              desc: pure state machines do no I/O
        operator-formats:
          files: ["**/internal/{admin,config,fault,loadhistory,netdir,table,trace}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/config$
            - github.com/corvane-pay/cairn/internal/fault$
            - github.com/corvane-pay/cairn/internal/protocol$
          deny:
            - *other-packages
        storage-and-transport:
          files: ["**/internal/{genesis,history,peer,storage}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/chain$
            - github.com/corvane-pay/cairn/internal/codec$
            - github.com/corvane-pay/cairn/internal/fault$
            - github.com/corvane-pay/cairn/internal/merkle$
            - github.com/corvane-pay/cairn/internal/protocol$
            - github.com/corvane-pay/cairn/internal/storage$
          deny:
            - *other-packages
        replica-components:
          files: ["**/internal/{delivery,statesync,worker}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/chain$
            - github.com/corvane-pay/cairn/internal/codec$
            - github.com/corvane-pay/cairn/internal/eventloop$
            - github.com/corvane-pay/cairn/internal/fault$
            - github.com/corvane-pay/cairn/internal/merkle$
            - github.com/corvane-pay/cairn/internal/peer$
            - github.com/corvane-pay/cairn/internal/protocol$
            - github.com/corvane-pay/cairn/internal/storage$
          deny:
            - *other-packages
        replica:
          files: ["**/internal/replica/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/chain$
            - github.com/corvane-pay/cairn/internal/codec$
            - github.com/corvane-pay/cairn/internal/consensus$
            - github.com/corvane-pay/cairn/internal/delivery$
            - github.com/corvane-pay/cairn/internal/eventloop$
            - github.com/corvane-pay/cairn/internal/fault$
            - github.com/corvane-pay/cairn/internal/merkle$
            - github.com/corvane-pay/cairn/internal/peer$
            - github.com/corvane-pay/cairn/internal/protocol$
            - github.com/corvane-pay/cairn/internal/statesync$
            - github.com/corvane-pay/cairn/internal/storage$
            - github.com/corvane-pay/cairn/internal/worker$
          deny:
            - *other-packages
        client:
          files: ["**/internal/{apiconv,nodepool,receipt}/*.go", "**/client/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/apiconv$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/chain$
            - github.com/corvane-pay/cairn/internal/codec$
            - github.com/corvane-pay/cairn/internal/merkle$
            - github.com/corvane-pay/cairn/internal/nodepool$
            - github.com/corvane-pay/cairn/internal/protocol$
            - github.com/corvane-pay/cairn/internal/receipt$
            - github.com/corvane-pay/cairn/proto/cairn/v1$
          deny:
            - *other-packages
        client-services:
          files: ["**/internal/{governance,netclient,netstatus,web}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/client$
            - github.com/corvane-pay/cairn/internal/apiconv$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/config$
            - github.com/corvane-pay/cairn/internal/netdir$
            - github.com/corvane-pay/cairn/internal/netstatus$
            - github.com/corvane-pay/cairn/internal/protocol$
            - github.com/corvane-pay/cairn/proto/cairn/v1$
          deny:
            - *other-packages
        api:
          files: ["**/internal/api/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/apiconv$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/chain$
            - github.com/corvane-pay/cairn/internal/codec$
            - github.com/corvane-pay/cairn/internal/consensus$
            - github.com/corvane-pay/cairn/internal/history$
            - github.com/corvane-pay/cairn/internal/merkle$
            - github.com/corvane-pay/cairn/internal/nodepool$
            - github.com/corvane-pay/cairn/internal/protocol$
            - github.com/corvane-pay/cairn/internal/receipt$
            - github.com/corvane-pay/cairn/internal/replica$
            - github.com/corvane-pay/cairn/internal/statesync$
            - github.com/corvane-pay/cairn/internal/storage$
            - github.com/corvane-pay/cairn/internal/worker$
            - github.com/corvane-pay/cairn/proto/cairn/v1$
          deny:
            - *other-packages
        node:
          files: ["**/internal/{node,offline}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/client$
            - github.com/corvane-pay/cairn/internal/admin$
            - github.com/corvane-pay/cairn/internal/api$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/chain$
            - github.com/corvane-pay/cairn/internal/codec$
            - github.com/corvane-pay/cairn/internal/config$
            - github.com/corvane-pay/cairn/internal/consensus$
            - github.com/corvane-pay/cairn/internal/eventloop$
            - github.com/corvane-pay/cairn/internal/fault$
            - github.com/corvane-pay/cairn/internal/genesis$
            - github.com/corvane-pay/cairn/internal/hugepage$
            - github.com/corvane-pay/cairn/internal/merkle$
            - github.com/corvane-pay/cairn/internal/netclient$
            - github.com/corvane-pay/cairn/internal/netdir$
            - github.com/corvane-pay/cairn/internal/netstatus$
            - github.com/corvane-pay/cairn/internal/nodepool$
            - github.com/corvane-pay/cairn/internal/peer$
            - github.com/corvane-pay/cairn/internal/protocol$
            - github.com/corvane-pay/cairn/internal/replica$
            - github.com/corvane-pay/cairn/internal/statesync$
            - github.com/corvane-pay/cairn/internal/storage$
            - github.com/corvane-pay/cairn/internal/trace$
            - github.com/corvane-pay/cairn/internal/version$
            - github.com/corvane-pay/cairn/internal/web$
            - github.com/corvane-pay/cairn/internal/worker$
          deny:
            - *other-packages
        audit:
          files: ["**/internal/audit/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/client$
            - github.com/corvane-pay/cairn/internal/async$
            - github.com/corvane-pay/cairn/internal/genesis$
            - github.com/corvane-pay/cairn/internal/loadhistory$
            - github.com/corvane-pay/cairn/internal/netclient$
            - github.com/corvane-pay/cairn/internal/netdir$
            - github.com/corvane-pay/cairn/internal/nodepool$
            - github.com/corvane-pay/cairn/internal/protocol$
            - github.com/corvane-pay/cairn/internal/trace$
            - github.com/corvane-pay/cairn/proto/cairn/v1$
          deny:
            - pkg: github.com/corvane-pay/cairn
              desc: the audit shares no execution code with the node
        tools:
          files: ["**/internal/{bench,demo,deploy,doctor,loadgen,localnet,sim,testnet}/*.go", "!$test"]
          deny:
            - pkg: github.com/corvane-pay/cairn/internal/cli
            - pkg: github.com/corvane-pay/cairn/test
        tests-of-formats:
          files: ["**/internal/{codec,merkle,protocol}/*_test.go"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/codec
            - github.com/corvane-pay/cairn/internal/merkle
            - github.com/corvane-pay/cairn/internal/protocol
          deny:
            - *other-packages
        tests-below-api:
          files: ["**/internal/{chain,consensus,delivery,eventloop,fault,genesis,history,peer,replica,statesync,storage,worker}/*_test.go"]
          deny:
            - pkg: github.com/corvane-pay/cairn/client
            - pkg: github.com/corvane-pay/cairn/internal/api
            - pkg: github.com/corvane-pay/cairn/internal/node
            - pkg: github.com/corvane-pay/cairn/proto/
        tests-below-replica:
          files: ["**/internal/{chain,consensus,delivery,eventloop,fault,genesis,history,peer,statesync,storage,worker}/*_test.go"]
          deny:
            - pkg: github.com/corvane-pay/cairn/internal/replica
        unassigned:
          files:
            - "**/internal/**/*.go"
            - "!$test"
            - "!**/internal/{async,codec,cputime,eventloop,hugepage,version}/*.go"
            - "!**/internal/{merkle,protocol,protocol/protocoltest}/*.go"
            - "!**/internal/{chain,consensus}/*.go"
            - "!**/internal/{admin,config,fault,loadhistory,netdir,table,trace}/*.go"
            - "!**/internal/{genesis,history,peer,storage}/*.go"
            - "!**/internal/{delivery,statesync,worker}/*.go"
            - "!**/internal/replica/*.go"
            - "!**/internal/{apiconv,nodepool,receipt}/*.go"
            - "!**/internal/{governance,netclient,netstatus,web}/*.go"
            - "!**/internal/api/*.go"
            - "!**/internal/{node,offline}/*.go"
            - "!**/internal/audit/*.go"
            - "!**/internal/{bench,demo,deploy,doctor,loadgen,localnet,sim,testnet}/*.go"
            - "!**/internal/{cli,cli/docgen}/*.go"
          deny:
            - pkg: github.com/corvane-pay/cairn
              desc: add the importing package to a layer in .golangci.yml
  exclusions:
    generated: strict
    rules:
      - linters: [forbidigo]
        path-except: internal/(codec|merkle|protocol|chain|consensus|worker|delivery|statesync|replica)/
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

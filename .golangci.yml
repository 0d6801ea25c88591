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
    # Imports point downward only; docs/internals/architecture.md lists the layers.
    depguard:
      rules:
        formats:
          files: ["**/internal/{codec,merkle,protocol}/*.go"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/codec
            - github.com/corvane-pay/cairn/internal/merkle
            - github.com/corvane-pay/cairn/internal/protocol
          deny:
            - pkg: github.com/corvane-pay/cairn
              desc: formats import only lower formats
        state-machines:
          files: ["**/internal/{chain,consensus}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/corvane-pay/cairn/internal/codec
            - github.com/corvane-pay/cairn/internal/merkle
            - github.com/corvane-pay/cairn/internal/protocol
          deny:
            - pkg: github.com/corvane-pay/cairn
              desc: pure state machines import only formats
            - pkg: os
              desc: pure state machines do no I/O
            - pkg: net
              desc: pure state machines do no I/O
        below-worker:
          files: ["**/internal/{eventloop,fault,storage,peer,genesis}/*.go", "!$test"]
          deny:
            - pkg: github.com/corvane-pay/cairn/internal/worker
        below-delivery:
          files: ["**/internal/{eventloop,fault,storage,peer,genesis,worker}/*.go", "!$test"]
          deny:
            - pkg: github.com/corvane-pay/cairn/internal/delivery
            - pkg: github.com/corvane-pay/cairn/internal/statesync
        below-replica:
          files: ["**/internal/{eventloop,fault,storage,peer,genesis,worker,delivery,statesync}/*.go"]
          deny:
            - pkg: github.com/corvane-pay/cairn/internal/replica
        below-api:
          files: ["**/internal/{eventloop,fault,storage,peer,genesis,worker,delivery,statesync,replica}/*.go"]
          deny:
            - pkg: github.com/corvane-pay/cairn/client
            - pkg: github.com/corvane-pay/cairn/proto/
            - pkg: github.com/corvane-pay/cairn/internal/api
            - pkg: github.com/corvane-pay/cairn/internal/node
        below-tools:
          files: ["**/internal/{api,node}/*.go", "**/client/*.go", "!$test"]
          deny:
            - pkg: github.com/corvane-pay/cairn/internal/audit
            - pkg: github.com/corvane-pay/cairn/internal/bench
            - pkg: github.com/corvane-pay/cairn/internal/cli
            - pkg: github.com/corvane-pay/cairn/internal/loadgen
            - pkg: github.com/corvane-pay/cairn/internal/localnet
            - pkg: github.com/corvane-pay/cairn/internal/sim
        independent-audit:
          files: ["**/internal/audit/*.go", "!$test"]
          deny:
            - pkg: github.com/corvane-pay/cairn/internal/chain
              desc: the audit shares no execution code with the node
            - pkg: github.com/corvane-pay/cairn/internal/consensus
              desc: the audit shares no execution code with the node
            - pkg: github.com/corvane-pay/cairn/internal/worker
              desc: the audit shares no execution code with the node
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

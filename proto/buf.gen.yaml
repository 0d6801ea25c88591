version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: protoc-gen-connect-go
    out: .
    opt:
      - paths=source_relative
      - package_suffix
      - simple
  - local: protoc-gen-connect-openapi
    out: .
    strategy: all
    opt:
      - path=openapi.yaml
      - base=openapi.base.yaml
      - trim-unused-types

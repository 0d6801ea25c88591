#!/bin/sh
# Regenerates the Go code and openapi.yaml from the .proto files. The pinned
# tools are installed in a temporary directory, so they stay out of go.mod.
set -eu
cd "$(dirname "$0")"

GOBIN=$(mktemp -d)
trap 'rm -rf "$GOBIN"' EXIT
export GOBIN PATH="$GOBIN:$PATH"

go install github.com/bufbuild/buf/cmd/buf@v1.76.0
go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
go install connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1
go install github.com/sudorandom/protoc-gen-connect-openapi@v0.25.8

buf format --write
buf lint
buf generate

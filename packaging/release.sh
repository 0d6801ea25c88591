#!/usr/bin/env bash
# Usage: packaging/release.sh VERSION OS/ARCH...
# Writes one archive for each platform, and SHA256SUMS, to dist/. Needs GNU tar. The
# same commit and toolchain give the same bytes.
set -euo pipefail
cd "$(dirname "$0")/.."
if (($# < 2)); then
  echo "usage: $0 VERSION OS/ARCH..." >&2
  exit 2
fi
version=$1
shift
export CGO_ENABLED=0 LC_ALL=C

# Prints the licence and notice files of Go and of every module in the binary.
print_notices() {
  printf 'The cairn binary includes the following software.\n\n===== Go %s =====\n\n' "$(go env GOVERSION)"
  cat "$(go env GOROOT)/LICENSE"
  go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}}@{{.Version}} {{.Dir}}{{end}}{{end}}' ./cmd/cairn | sort -u |
    while read -r module directory; do
      files=$(cd "$directory" && find . -type f ! -name '*.go' ! -path '*/testdata/*' \
        \( -ipath '*/licen[cs]e*' -o -iname 'unlicense*' -o -iname 'copying*' -o -iname 'notice*' \) | sort)
      if [[ -z $files ]]; then
        echo "module $module has no licence file" >&2
        exit 1
      fi
      while read -r file; do
        printf '\n===== %s: %s =====\n\n' "$module" "${file#./}"
        cat "$directory/$file"
      done <<<"$files"
    done
}

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
timestamp=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
rm -rf dist
mkdir dist "$staging_directory/completions"

git ls-files -z -- LICENSE NOTICE README.md CHANGELOG.md docs examples 'proto/*.proto' proto/openapi.yaml 'packaging/*/*' |
  xargs -0 cp --parents -t "$staging_directory"
for shell in bash fish zsh; do
  go run -trimpath ./cmd/cairn completion "$shell" >"$staging_directory/completions/cairn.$shell"
done

for platform in "$@"; do
  export GOOS=${platform%/*} GOARCH=${platform#*/}
  name=cairn-$version-$GOOS-$GOARCH
  make --silent build VERSION="$version" BINARY="$staging_directory/cairn"
  print_notices >"$staging_directory/THIRD_PARTY_NOTICES"
  tar --create --directory "$staging_directory" --transform "s|^\.|$name|" --sort name --mtime "@$timestamp" \
    --owner 0 --group 0 --numeric-owner --mode u=rwX,go=rX . | gzip --no-name >"dist/$name.tar.gz"
done
cd dist
sha256sum -- *.tar.gz | tee SHA256SUMS

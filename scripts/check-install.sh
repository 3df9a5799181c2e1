#!/bin/sh
# Installs the committed tree outside the checkout, once from its git URL and
# once from a release archive, and runs a short flash sale with each binary.
set -eu

url="file://$(git rev-parse --show-toplevel)"
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"

git clone --quiet "$url" source
make -s -C source install PREFIX="$directory/prefix"
make -s -C source dist
(cd source/dist && sha256sum --check SHA256SUMS)
mkdir archive
tar -xzf source/dist/hotsplit-*.tar.gz -C archive --strip-components=1
rm -rf source

for binary in prefix/bin/hotsplit archive/bin/hotsplit; do
	"$binary" --version
	"$binary" demo "$@"
done

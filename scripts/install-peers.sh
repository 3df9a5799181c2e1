#!/usr/bin/env bash
# Installs the databases that hotsplit-peers compares: MariaDB from Debian, and etcd
# and MongoDB from conda-forge into .cache/peers.
set -euo pipefail
cd "$(dirname "$0")/.."

if ! PATH="$PATH:/usr/sbin" command -v mariadbd >/dev/null; then
	sudo=$([ "$(id -u)" = 0 ] || echo sudo)
	$sudo apt-get update -qq
	$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq mariadb-server
fi
if [ ! -x .cache/peers/bin/etcd ] || [ ! -x .cache/peers/bin/mongos ]; then
	if ! command -v micromamba >/dev/null; then
		echo "install-peers.sh: micromamba is not on PATH; install it to get etcd and MongoDB from conda-forge" >&2
		exit 1
	fi
	micromamba create -y -q -p "$PWD/.cache/peers" -c conda-forge etcd mongodb
fi

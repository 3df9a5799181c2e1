#!/usr/bin/env bash
# Installs what the tests need besides Go: MySQL 8.4 and MariaDB as reference servers,
# and the MySQL clients that test/clients runs. It does nothing if all are present.
set -euo pipefail
cd "$(dirname "$0")/.."

missing_packages=()

# require_file PACKAGE FILE: FILE is an absolute path or a program on PATH.
require_file() {
	if [[ ! -e "/${2#/}" ]] && ! PATH="$PATH:/usr/sbin" command -v "$2" >/dev/null; then
		missing_packages+=("$1")
	fi
}

# require_gem PACKAGE LIBRARY: Debian's Ruby must find LIBRARY.
require_gem() {
	/usr/bin/gem which "$2" >/dev/null 2>&1 || missing_packages+=("$1")
}

require_file mariadb-server-core mariadbd # Unlike mariadb-server, it starts no service.
require_file mariadb-client mariadb-dump
require_file mydumper mydumper
require_file libmariadb-java /usr/share/java/mariadb-java-client.jar
require_file default-jdk-headless javac
require_file sysbench sysbench
require_file npm npm
require_file python3-django /usr/lib/python3/dist-packages/django
require_file python3-mysqldb /usr/lib/python3/dist-packages/MySQLdb
require_file python3-pymysql /usr/lib/python3/dist-packages/pymysql
require_gem ruby-activerecord active_record
require_gem ruby-mysql2 mysql2
require_file chromium chromium # For the dashboard's tests.

if ((${#missing_packages[@]} > 0)); then
	if ! command -v apt-get >/dev/null; then
		echo "install the equivalents of these Debian packages, then run this again: ${missing_packages[*]}" >&2
		exit 1
	fi
	as_root=(env DEBIAN_FRONTEND=noninteractive)
	if ((EUID != 0)); then
		as_root=(sudo "${as_root[@]}")
	fi
	echo "installing Debian packages: ${missing_packages[*]}"
	"${as_root[@]}" apt-get update
	"${as_root[@]}" apt-get install --yes --no-install-recommends "${missing_packages[@]}"
fi

# require_conda_program DIRECTORY PROGRAM PACKAGE: for what Debian lacks. testenv.FindProgram looks in this directory.
require_conda_program() {
	local prefix=${XDG_CACHE_HOME:-$HOME/.cache}/hotsplit/$1
	if [[ -x $prefix/bin/$2 ]]; then
		return
	elif command -v micromamba >/dev/null; then
		micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$3"
	else
		echo "micromamba is not on PATH, so $3 is not installed and its tests are skipped" >&2
	fi
}

require_conda_program mysql-8.4 mysqld mysql-server=8.4
require_conda_program mysql-client-8.4 mysqlbinlog mysql-client=8.4
require_conda_program seaweedfs weed seaweedfs=4.18 # An S3 server.

node_directory=test/clients/testdata/node
if [[ ! $node_directory/node_modules/.package-lock.json -nt $node_directory/package-lock.json ]]; then
	npm ci --prefix "$node_directory" --ignore-scripts --no-audit --no-fund
fi

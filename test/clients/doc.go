// Package clients tests unmodified MySQL clients and tools against a running
// cluster. scripts/install-test-dependencies.sh installs them.
package clients

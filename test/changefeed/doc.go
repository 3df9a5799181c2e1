// Package changefeed tests the change feed of real processes with real consumers.
package changefeed

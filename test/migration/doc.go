// Package migration tests "hotsplit import" with live sources: following, verification, the cutover and the way back.
package migration

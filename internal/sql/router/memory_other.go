//go:build !linux

package router

func unmapExecutablePages() {}

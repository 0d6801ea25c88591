//go:build !linux

package sysmon

const canHoldProcessor = false

func sleepOnProcessor() {}

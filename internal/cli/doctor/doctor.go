// Package doctor checks a node's files and a network's nodes for the mistakes
// that keep them from working, and names a fix for each. It changes nothing. It
// may import node, client and the packages below them.
package doctor

import (
	"fmt"
	"slices"
)

// Level is the severity of a Finding.
type Level string

// The levels. Only LevelError fails a Report.
const (
	LevelOK      Level = "ok"
	LevelWarning Level = "warning"
	LevelError   Level = "error"
)

// Finding is the result of one check.
type Finding struct {
	Check   string `json:"check"`
	Level   Level  `json:"level"`
	Detail  string `json:"detail"`
	Fix     string `json:"fix,omitempty"`
	Runbook string `json:"runbook,omitempty"`
}

// Report lists findings in the order of the checks.
type Report struct {
	Findings []Finding `json:"findings"`
}

// HasErrors reports whether any finding has LevelError.
func (r *Report) HasErrors() bool {
	return slices.ContainsFunc(r.Findings, func(finding Finding) bool { return finding.Level == LevelError })
}

// addProblem adds a finding if cause is not nil, and reports whether it did.
func (r *Report) addProblem(check string, level Level, cause error, fix string) bool {
	if cause != nil {
		r.Findings = append(r.Findings, Finding{Check: check, Level: level, Detail: cause.Error(), Fix: fix})
	}
	return cause != nil
}

// addSuccess adds a finding unless check already has one.
func (r *Report) addSuccess(check, format string, arguments ...any) {
	if !slices.ContainsFunc(r.Findings, func(finding Finding) bool { return finding.Check == check }) {
		r.Findings = append(r.Findings, Finding{Check: check, Level: LevelOK, Detail: fmt.Sprintf(format, arguments...)})
	}
}

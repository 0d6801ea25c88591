package protocol

import (
	"fmt"
	"slices"
)

// Generation identifies a recovery by the NotBefore of its ResumeStatement, and is 0 before the first. From Version4 on, each
// header has its partition's latest one, and each statement the one before. So any certificate shows which statements are in force.
type Generation Timestamp

// String returns the time of the recovery.
func (g Generation) String() string {
	return Timestamp(g).Time().UTC().Format("2006-01-02T15:04:05.000Z")
}

// Generation returns the generation that s starts.
func (s *ResumeStatement) Generation() Generation { return Generation(s.NotBefore) }

// followGenerations returns the statements of latest and of the generations before it, as far as
// statements has them, and the first generation that it lacks. That is 0 if the chain is complete.
func followGenerations(latest Generation, statements []*ResumeStatement) (chain []*ResumeStatement, missing Generation) {
	for latest != 0 {
		index := slices.IndexFunc(statements, func(s *ResumeStatement) bool { return s.Generation() == latest && s.Previous < latest })
		if index < 0 {
			break
		}
		chain, latest = append(chain, statements[index]), statements[index].Previous
	}
	return chain, latest
}

// FindMissingGeneration returns a generation that header depends on and whose statement v has not accepted, or 0. It ignores those
// from before the epoch of header: retired keys certified what they discard, and a later trust root cannot verify their signatures.
func (v *Verifier) FindMissingGeneration(header *Header) Generation {
	return v.findMissingGeneration(header.Generation, header)
}

func (v *Verifier) findMissingGeneration(latest Generation, header *Header) Generation {
	if _, missing := followGenerations(latest, v.ListResumeStatements()); Timestamp(missing) >= header.EpochStart {
		return missing
	}
	return 0
}

// mayStartGeneration reports whether the child of parent with timestamp may start the generation of statement, which v has accepted.
// The time limit ends the proposals of a leader whose statement no quorum accepts.
func (v *Verifier) mayStartGeneration(statement *ResumeStatement, parent *Header, timestamp Timestamp) bool {
	return statement.Generation() > parent.Generation && statement.NotBefore <= timestamp &&
		(timestamp <= statement.NotAfter || parent.Timestamp < statement.NotBefore) && v.findMissingGeneration(statement.Generation(), parent) == 0
}

// SelectGeneration returns the generation that a leader gives the child of parent with timestamp.
func (v *Verifier) SelectGeneration(parent *Header, timestamp Timestamp) Generation {
	selected := parent.Generation
	for _, statement := range v.ListResumeStatements() {
		if v.mayStartGeneration(statement, parent, timestamp) {
			selected = max(selected, statement.Generation())
		}
	}
	return selected
}

// CheckGeneration returns an error unless a voter may sign the generation of header, a child of parent.
// So f+1 correct members had accepted the statement of each certified generation.
func (v *Verifier) CheckGeneration(parent, header *Header) error {
	if header.Generation == parent.Generation || slices.ContainsFunc(v.ListResumeStatements(), func(statement *ResumeStatement) bool {
		return statement.Generation() == header.Generation && v.mayStartGeneration(statement, parent, header.Timestamp)
	}) {
		return nil
	}
	return fmt.Errorf("batch %d starts the generation of %s, but this node has accepted no resume statement that permits that", header.Height, header.Generation)
}

// AcceptCertifiedStatements accepts those of candidates that header depends on. The caller must have verified their signatures, and
// the certificate of header. If header is of a retired epoch, it counts only if one of them undoes the change that ended that epoch.
// isCurrent overrides that for the partition's highest header, whose epoch may end with the next batch.
func (v *Verifier) AcceptCertifiedStatements(header *Header, isCurrent bool, candidates []*ResumeStatement) {
	chain, _ := followGenerations(header.Generation, slices.Concat(v.ListResumeStatements(), candidates))
	restoresEpoch := func(statement *ResumeStatement) bool {
		v.mutex.RLock()
		defer v.mutex.RUnlock()
		index, isAuthorized := v.findUndoneChange(statement)
		return isAuthorized && v.records[index].Epoch == header.Epoch
	}
	if isCurrent || header.Epoch == v.LatestEpoch().Epoch || slices.ContainsFunc(chain, restoresEpoch) {
		for _, statement := range slices.Backward(chain) {
			v.AcceptResumeStatement(statement)
		}
	}
}

package governance

import "fmt"

// Kind is a type of proposal, named after the command that submits it.
type Kind string

// The kinds of proposal.
const (
	KindCommittee Kind = "committee"
	KindLostDisk  Kind = "lost-disk"
	KindResume    Kind = "resume"
)

func (p *Proposal) listKinds() (kinds []Kind) {
	for kind, isSet := range map[Kind]bool{KindCommittee: p.Committee != nil, KindLostDisk: p.LostDisk != nil, KindResume: p.Resume != nil} {
		if isSet {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// CheckKind returns an error if the proposal is of a kind other than expected.
func (p *Proposal) CheckKind(expected Kind) error {
	for _, kind := range p.listKinds() {
		if kind != expected {
			return fmt.Errorf(`the file is a %s proposal, expected a %s proposal: use "cairn %s submit"`, kind, expected, kind)
		}
	}
	return nil
}

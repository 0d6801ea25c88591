package netstatus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Reservation is a planned outage of a validator or archive.
type Reservation struct {
	ID   string             `json:"id"`
	Key  protocol.PublicKey `json:"key"`
	Name string             `json:"name"`
	// Granted is false while the outage is only requested.
	Granted     bool  `json:"granted"`
	RemainingMs int64 `json:"remaining_ms"`
}

func (r Reservation) String() string {
	if !r.Granted {
		return r.Name + " has requested an outage"
	}
	return fmt.Sprintf("%s is reserved for another %v", r.Name, (time.Duration(r.RemainingMs) * time.Millisecond).Round(time.Second))
}

// IsReservationKeeper reports whether node stores reservations on behalf of a member. The host of partition 0 does.
func (s *Survey) IsReservationKeeper(node *client.Node) bool {
	return s.isMember(node.Key) && node.HostsPartition(0)
}

// ListReservations returns, by ID, the reservations that a quorum may have stored. At most
// f members are outside that quorum and at most f within it lie or have lost their files, so only
// 2f+1 members that lack a reservation refute it. The list is complete if that many have answered.
func (s *Survey) ListReservations() []Reservation {
	type identity struct {
		id  string
		key protocol.PublicKey
	}
	reservations, holders, answered := map[identity]Reservation{}, map[identity]map[protocol.PublicKey]bool{}, map[protocol.PublicKey]bool{}
	for _, report := range s.Nodes {
		if report.Status == nil || !s.IsReservationKeeper(&report.Node) {
			continue
		}
		answered[report.Node.Key] = true
		for _, held := range report.Status.Reservations {
			each := identity{id: held.Id}
			if each.key.UnmarshalText([]byte(held.Key)) != nil {
				continue
			}
			if holders[each] == nil {
				holders[each] = map[protocol.PublicKey]bool{}
			}
			holders[each][report.Node.Key] = true
			reservations[each] = Reservation{
				ID: held.Id, Key: each.key, Name: s.findName(held.Key), RemainingMs: max(reservations[each].RemainingMs, held.RemainingMs),
				Granted: reservations[each].Granted || held.State == cairnv1.ReservationState_RESERVATION_STATE_GRANTED,
			}
		}
	}
	maps.DeleteFunc(reservations, func(each identity, _ Reservation) bool {
		return len(answered)-len(holders[each]) > 2*s.Committee.FaultLimit()
	})
	return slices.SortedFunc(maps.Values(reservations), func(a, b Reservation) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Name, b.Name)) })
}

// AssessWipeDuring is AssessWipe for a wipe that coincides with the reserved outages.
func (s *Survey) AssessWipeDuring(reservations []Reservation, wiped ...protocol.PublicKey) WipeAssessment {
	var others []string
	wiped = slices.Clone(wiped)
	for _, reservation := range reservations {
		if !slices.Contains(wiped, reservation.Key) {
			wiped, others = append(wiped, reservation.Key), append(others, reservation.String())
		}
	}
	assessment := s.AssessWipe(wiped...)
	if !assessment.Safe {
		assessment.Reasons = append(assessment.Reasons, others...)
	}
	return assessment
}

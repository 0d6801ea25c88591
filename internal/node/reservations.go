package node

import (
	"fmt"
	"path/filepath"

	"github.com/corvane-pay/cairn/internal/ops/maintenance"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// openReservations reads the reserved outages from launchDirectory, which outlasts a wipe of data_directory.
func (n *node) openReservations() {
	name := fmt.Sprintf("%s-%d-reservations.json", n.verifier.Network().ID, n.partitionIDs[0])
	var err error
	if n.reservations, err = maintenance.OpenBook(filepath.Join(filepath.Dir(n.config.KeyFile), launchDirectory, name), n.signer.PublicKey()); err != nil {
		n.logger.Warn("starting without the stored reservations; other members hold them too", "error", err)
	}
}

func (n *node) storeReservations(reservations []*cairnv1.Reservation) ([]*cairnv1.Reservation, error) {
	err := n.reservations.StoreReservations(reservations)
	return n.reservations.ListReservations(), err
}

// updateLeadership tells the replicas the host's load, and withdraws them from leadership while the node is draining.
func (n *node) updateLeadership() {
	n.shareLeaders()
	isDraining := n.reservations.IsDraining()
	for _, hosted := range n.listPartitions() {
		hosted.replica.SetHostLoad(int(100*n.cpuMeter.sustainedUtilization), n.gcForecaster.getForecast())
		if isDraining != n.hasWithdrawn {
			hosted.replica.SetReadyToLead(!isDraining)
		}
	}
	if isDraining != n.hasWithdrawn {
		n.logger.Info("maintenance changed", "draining", isDraining)
	}
	n.hasWithdrawn = isDraining
}

package replica

// rejoiningLoadPercent is the load that a node declares while it has partitions to restore.
const rejoiningLoadPercent = 100

// SetReadyToLead tells the committee whether this member should get terms, until the next
// call or a restart. Status.Consensus.HasWithdrawn shows when stopping it costs no round timeout.
func (r *Replica) SetReadyToLead(isReady bool) {
	r.postTask(func() { r.machine.SetReadyToLead(r.config.Loop.Now(), isReady) })
}

// SetHostLoad gives the CPU utilization of the host, in percent, which leaders weigh when they choose a successor.
func (r *Replica) SetHostLoad(percent int) {
	r.postTask(func() {
		if r.isNodeRejoining() {
			percent = rejoiningLoadPercent
		}
		r.machine.SetLoad(percent)
	})
}

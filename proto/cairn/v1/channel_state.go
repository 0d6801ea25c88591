package cairnv1

// CountRelayLoad returns the number of a relay's undelivered messages that count toward its limits.
func (x *ChannelState) CountRelayLoad() uint64 {
	return x.GetOutboxMessages() - min(x.GetRemovedSubscriberEvents()+x.GetStalledSubscriberEvents(), x.GetOutboxMessages())
}

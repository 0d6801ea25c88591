package cairnv1

// MaxChannelQueries is the most queries that a node accepts in one GetChannelsRequest.
const MaxChannelQueries = 1000

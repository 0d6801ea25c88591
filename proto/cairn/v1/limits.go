package cairnv1

// MaxReadItems is the most queries in a GetChannelsRequest, and the most chains in a GetChainsRequest or a GetBalancesRequest.
const MaxReadItems = 1000

// MaxWatchedChains bounds the cursors of a WatchChainsRequest.
const MaxWatchedChains = 10_000

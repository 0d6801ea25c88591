package apiconv

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// DescribeBatchRanges converts ranges to API messages.
func DescribeBatchRanges(ranges protocol.BatchRanges) (described []*cairnv1.BatchRange) {
	for _, heights := range ranges {
		described = append(described, &cairnv1.BatchRange{FirstBatchHeight: uint64(heights.First), LastBatchHeight: uint64(heights.Last)})
	}
	return described
}

// ParseBatchRanges returns the set of the heights in described.
func ParseBatchRanges(described []*cairnv1.BatchRange) protocol.BatchRanges {
	ranges := make([]protocol.BatchRange, len(described))
	for index, heights := range described {
		ranges[index] = protocol.BatchRange{First: protocol.BatchHeight(heights.GetFirstBatchHeight()), Last: protocol.BatchHeight(heights.GetLastBatchHeight())}
	}
	return protocol.MergeBatchRanges(ranges...)
}

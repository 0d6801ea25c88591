package api

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestJSONRequestMustNameItsChainOrPartition(t *testing.T) {
	for _, test := range []struct {
		request             proto.Message
		body, expectedError string
	}{
		{&cairnv1.GetChainRequest{}, `{"chain": 0}`, ""},
		{&cairnv1.GetChainRequest{}, `{"chain": "0", "options": {}}`, ""},
		{&cairnv1.GetChainRequest{}, `{}`, "chain is required"},
		{&cairnv1.GetChainRequest{}, `{"chain": null }`, "chain is required"},
		{&cairnv1.ListChainsRequest{}, `{"partition": 0}`, ""},
		{&cairnv1.ListChainsRequest{}, `{"limit": 1}`, "partition is required"},
		{&cairnv1.GetChainsRequest{}, `{"chains": [0]}`, ""},
		{&cairnv1.FindBlockRequest{}, `{"chain": 0, "operationId": "AA=="}`, ""},
		{&cairnv1.FindBlockRequest{}, `{"chain": 1, "sequence": 1}`, "sender is required"},
		{&cairnv1.SubmitStreamRequest{}, `{"creditQueries": [{"payer": 0, "recipient": 0}], "submissions": null}`, ""},
		{&cairnv1.SubmitStreamRequest{}, `{"credit_queries": [{"payer": 1, "recipient": 0}, {"recipient": 2}]}`, "payer is required"},
		{&cairnv1.SubmitRequest{}, `{"submissions": [{"operation": {"chain": 0, "legs": [{"recipient": 0}]}}]}`, ""},
		{&cairnv1.SubmitRequest{}, `{"submissions": [{"operation": {"chain": 1, "legs": [{"amount": 1}]}}]}`, "recipient is required"},
	} {
		err := jsonCodec("json").Unmarshal([]byte(test.body), test.request)
		if test.expectedError == "" {
			require.NoError(t, err, test.body)
		} else {
			require.ErrorIs(t, err, errInvalidMessage, test.body)
			require.ErrorContains(t, err, test.expectedError, test.body)
		}
	}
}

// A new request field that selects a chain or a partition must be declared optional, or be added to requiredFields.
func TestRequiredFieldsCoverEveryRequest(t *testing.T) {
	selectors := []protoreflect.Name{"chain", "sender", "payer", "recipient", "partition"}
	comparedWithChains := []protoreflect.FullName{"cairn.v1.GetBalancesRequest.partition", "cairn.v1.GetChainsRequest.partition", "cairn.v1.GetChannelsRequest.partition"}
	found := map[protoreflect.FullName]bool{}
	var visitMessage func(protoreflect.MessageDescriptor)
	visitMessage = func(message protoreflect.MessageDescriptor) {
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			require.False(t, field.IsMap(), field.FullName())
			found[field.FullName()] = true
			switch {
			case field.Message() != nil:
				visitMessage(field.Message())
			case slices.Contains(selectors, field.Name()) && !field.HasPresence() && !slices.Contains(comparedWithChains, field.FullName()):
				require.Contains(t, requiredFields, field.FullName())
			}
		}
	}
	methods := cairnv1.File_cairn_v1_service_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		visitMessage(methods.Get(index).Input())
	}
	for name := range requiredFields {
		require.Contains(t, found, name)
	}
}

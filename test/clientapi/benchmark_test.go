package clientapi

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/cputime"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// BenchmarkSettlement measures the client's own CPU per credited payment, without
// signing. It needs a running test network of at least 1,000 chains in CAIRN_NETWORK.
func BenchmarkSettlement(b *testing.B) {
	const senderCount, maxPending = 1000, 4000
	directory, err := netdir.Open(os.Getenv("CAIRN_NETWORK"))
	if err != nil {
		b.Skipf("CAIRN_NETWORK names no network: %v", err)
	}
	keyring, err := netdir.OpenKeyring(directory.Path)
	require.NoError(b, err)
	for _, trustNodes := range []bool{false, true} {
		b.Run(fmt.Sprint("TrustNodes=", trustNodes), func(b *testing.B) {
			configuration := netclient.BuildConfig(directory)
			configuration.TrustNodes, configuration.MaxPending = trustNodes, maxPending
			network, err := client.New(b.Context(), configuration)
			require.NoError(b, err)
			defer network.Close()
			transfers := make([]*client.Operation, b.N)
			for index := range transfers {
				transfers[index] = client.NewTransfer(rand.N[client.ChainID](senderCount), client.Leg{Recipient: rand.N[client.ChainID](senderCount), Amount: 1})
				network.SignOperation(transfers[index], keyring.ListOwnerKeys(transfers[index].Chain)[0].NewSigner())
			}
			statuses, start := make(chan client.Status, b.N), cputime.MeasureProcess()
			b.ResetTimer()
			for _, transfer := range transfers {
				network.SubmitAsync(b.Context(), transfer, client.SubmitOptions{Wait: client.WaitCredited}, func(result client.Result, _ error) { statuses <- result.Status })
			}
			for range transfers {
				require.Equal(b, client.StatusCredited, <-statuses)
			}
			b.ReportMetric(float64((cputime.MeasureProcess()-start).Microseconds())/float64(b.N), "client-us/payment")
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "payments/s")
		})
	}
}

package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachConstructorIsListedUnderTheNameOfItsCommand(t *testing.T) {
	for name, constructor := range listCommandConstructors() {
		require.Equal(t, name, constructor().Name())
	}
}

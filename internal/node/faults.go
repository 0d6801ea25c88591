package node

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

func (n *node) loadFaults() error {
	if !n.config.Testing.FaultInjection {
		return nil
	}
	var settings fault.Settings
	if err := config.ReadJSON(n.config.Testing.FaultFile, &settings); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read testing.fault_file: %w", err)
	}
	n.faults = fault.NewInjector(rand.Uint64())
	n.faults.Set(settings)
	return settings.Validate()
}

// GetFaults implements admin.Backend.
func (n *node) GetFaults() (fault.Settings, error) {
	if n.faults == nil {
		return fault.Settings{}, admin.ErrFaultInjectionDisabled
	}
	return n.faults.Settings(), nil
}

// SetFaults implements admin.Backend.
func (n *node) SetFaults(settings fault.Settings) error {
	if n.faults == nil {
		return admin.ErrFaultInjectionDisabled
	}
	if err := settings.Validate(); err != nil {
		return err
	}
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	if err := config.WriteJSON(n.config.Testing.FaultFile, settings, config.PublicFileMode); err != nil {
		return fmt.Errorf("write testing.fault_file: %w", err)
	}
	n.faults.Set(settings)
	n.logger.Warn("injected faults were set", "file", n.config.Testing.FaultFile)
	return nil
}

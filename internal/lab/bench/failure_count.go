package bench

import (
	"fmt"
	"sync"
)

// failureCount counts the failures of one check and keeps the first. It is safe for concurrent use.
type failureCount struct {
	mutex sync.Mutex
	count int64
	first error
}

// addFailure ignores a nil err.
func (f *failureCount) addFailure(err error) {
	if err == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.count++
	if f.first == nil {
		f.first = err
	}
}

func (f *failureCount) getCount() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.count
}

// buildError returns nil without a failure. description follows the count.
func (f *failureCount) buildError(description string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.count == 0 {
		return nil
	}
	return fmt.Errorf("%d %s; the first: %w", f.count, description, f.first)
}

// formatErrors returns the text of each error that is not nil.
func formatErrors(errs ...error) []string {
	texts := []string{}
	for _, err := range errs {
		if err != nil {
			texts = append(texts, err.Error())
		}
	}
	return texts
}

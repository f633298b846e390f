// Package together runs steps side by side. Unlike with an errgroup, the error does not depend on which step was quickest.
package together

import (
	"cmp"
	"sync"
)

// Do returns once all steps have, with the error of the first that has one.
func Do(steps ...func() error) error {
	return Each(len(steps), func(i int) error { return steps[i]() })
}

// Each is Do for so many numbered steps.
func Each(count int, step func(i int) error) error {
	failures := make([]error, count)
	var others sync.WaitGroup
	for i := 1; i < count; i++ {
		others.Go(func() { failures[i] = step(i) })
	}
	if count > 0 {
		failures[0] = step(0)
	}
	others.Wait()
	return cmp.Or(failures...)
}

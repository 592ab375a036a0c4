package fleet

import "sync"

// Memoize returns the value that compute derives from the fleet, computing it once per key. Every
// user of one Fleet shares the value, so it must be immutable.
func (f *Fleet) Memoize(key any, compute func() any) any {
	getValue, _ := f.derived.LoadOrStore(key, sync.OnceValue(compute))
	return getValue.(func() any)()
}

package scoping

import "errors"

// StartPass takes the marks of the named scope at the latest view. The result runs that pass, as in the background, or ends it as a failure does.
func (x *Indexer) StartPass(name string) (runPass func(fails bool) error, _ error) {
	used, err := x.acquireIndex(x.lifetime, name)
	if err != nil {
		return nil, err
	}
	var purpose passPurpose
	started, err := x.startPass(x.lifetime, used, func(shared *index, _ *pass) error {
		purpose.sharedSequence = shared.state.list.lastSequence
		return nil
	})
	return func(fails bool) error {
		defer used.lock.Release(1)
		defer started.View.Release()
		if fails {
			used.endPass(started.input, false, errors.ErrUnsupported)
			return nil
		}
		return used.runPass(started, purpose)
	}, err
}

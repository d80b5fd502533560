package e2e

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
)

// The directory's lock delays the opening of the node, as a migration does.
func TestHealthFailsWhileTheNodeOpens(t *testing.T) {
	clinic := newCluster(t).initNode("clinic")
	lock := flock.New(filepath.Join(clinic.Directory, "lock"))
	require.NoError(t, lock.Lock())
	require.NoError(t, clinic.Launch(cluster.ServeOptions{}))
	require.NoError(t, cluster.WaitUntil(clinic.ctx, func() error {
		err := clinic.GetClient().CheckHealth(clinic.ctx)
		require.Error(t, err)
		if failure, isAnswered := errors.AsType[*api.Error](err); isAnswered {
			require.Equal(t, http.StatusServiceUnavailable, failure.Status)
			return nil
		}
		return err
	}))
	require.NoError(t, lock.Unlock())
	require.NoError(t, clinic.WaitUntilHealthy(clinic.ctx))
}

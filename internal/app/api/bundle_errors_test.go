package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/membership"
)

func TestBundleOfRevokedMemberIsRefused(t *testing.T) {
	refusal := fmt.Errorf("%w: laptop is revoked", membership.ErrRefused)
	require.Equal(t, http.StatusConflict, classifyError(classifyBundleError(refusal), classInternal).Status)
	require.Equal(t, classSyncFailed.code, classifyError(refusal, classSyncFailed).Code)
	require.NoError(t, classifyBundleError(nil))
}

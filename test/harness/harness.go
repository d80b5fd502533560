// Package harness gives the test packages that drive the meshdb binary its processes, certificates and
// external programs.
package harness

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
)

// NewCluster returns an empty cluster and a context that ends after timeout. When the test ends the nodes
// are killed and, if it failed, their logs are printed.
func NewCluster(t *testing.T, binaryPath string, timeout time.Duration) (context.Context, *cluster.Cluster) {
	require.NoError(t, registerSources())
	nodes, err := cluster.New(cluster.Options{Binary: binaryPath, Directory: t.TempDir()})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(func() {
		cancel()
		require.NoError(t, nodes.Close())
		for _, member := range nodes.ListNodes() {
			if log, err := os.ReadFile(member.LogPath); err == nil && t.Failed() {
				t.Logf("log of %s:\n%s", member.Name, log[max(0, len(log)-4000):])
			}
		}
	})
	return ctx, nodes
}

// RequireInstalled fails the test if err, the result of looking for a dependency, is not nil. Outside CI it
// skips the test instead.
func RequireInstalled(t *testing.T, name string, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s is not installed", name)
	}
	require.NoError(t, err, name)
}

// RequireProgram returns the path of a program, after RequireInstalled.
func RequireProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	RequireInstalled(t, name, err)
	return path
}

// Certificate is a self-signed server certificate in temporary files.
type Certificate struct {
	Path string
	// ServeFlags make a node present the certificate.
	ServeFlags []string
	// ClientConfig trusts the certificate.
	ClientConfig *tls.Config
}

// CreateCertificate returns a certificate for hostName and addresses.
func CreateCertificate(t *testing.T, hostName string, addresses ...net.IP) Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: hostName}, DNSNames: []string{hostName}, IPAddresses: addresses,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	directory := t.TempDir()
	certificatePath, keyPath := filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem")
	require.NoError(t, os.WriteFile(certificatePath, certificatePEM, 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificatePEM)
	return Certificate{
		certificatePath, []string{"--tls-cert", certificatePath, "--tls-key", keyPath}, &tls.Config{RootCAs: roots, ServerName: hostName},
	}
}

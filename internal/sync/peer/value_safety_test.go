package peer

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/readiness"
	"meshdb/internal/sync/valuesync"
)

// photoCluster is a laptop that writes photos, and its servers. A node has a listener only during a sync, so nothing travels by itself.
type photoCluster struct {
	t       *testing.T
	laptop  *testNode
	servers []*testNode
}

func makePhoto(seed int) []byte { return bytes.Repeat([]byte{byte(seed + 1)}, 20_000) }

func getValuePath(key valuestore.Key) string { return valuestore.DirectoryName + "/" + key.String() }

func newPhotoCluster(t *testing.T) *photoCluster {
	north := createFounder(t, "north")
	north.createPhotos()
	north.start(Options{AdvertisedAddress: "self"})
	north.network.WaitUntilReady(north.getContext())
	c := &photoCluster{t: t, servers: []*testNode{north, north.addStoppedServer("south")}, laptop: north.addMember("laptop")}
	c.servers[1].Pull(north.Node)
	for _, node := range append(c.servers, c.laptop) {
		node.restartAsCommand()
	}
	return c
}

func (n *testNode) createPhotos() {
	n.ChangeSchema("CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)")
	_, err := history.SetPolicy(n.t.Context(), n.Store, history.ColumnPolicy{Database: "main", Table: "photos", Column: "image", Policy: "lazy"}, history.CommitOptions{})
	require.NoError(n.t, err)
}

// restartAsCommand also lets the node's collections remove values.
func (n *testNode) restartAsCommand() {
	n.startWithoutListener()
	n.SetBranchVisitor(func(func(*store.Store) error) error { return nil })
}

func (n *testNode) putPhoto(id, seed int) {
	n.Write(func(writer *storetest.Writer) {
		if !writer.Update("photos", id, "image", makePhoto(seed)) {
			writer.Insert("photos", id, makePhoto(seed))
		}
	})
}

// syncLaptop makes server dial nothing but the laptop, which keeps its process.
func (c *photoCluster) syncLaptop(server *testNode) {
	server.start(Options{AdvertisedAddress: "self"})
	c.laptop.syncWith(server)
	server.restartAsCommand()
}

// carryBundle returns the file. A restored recipient can lack its base.
func (c *photoCluster) carryBundle(writer, recipient *testNode) []byte {
	file, _ := writer.writeBundle(recipient.name)
	c.applyInAnyOrder(recipient, file)
	return file
}

func (c *photoCluster) applyInAnyOrder(recipient *testNode, file []byte) {
	if err := recipient.tryApplyBundle(file); err != nil {
		require.ErrorIs(c.t, err, bundle.ErrOutOfOrder)
	}
}

func (c *photoCluster) restore(server *testNode, backup *vfs.MemFS) {
	server.stop()
	server.Restore(backup.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(c.t, readiness.RecordRestore(server.Store, "it started from a backup"))
	server.restartAsCommand()
}

// destroySouth revokes the second server on the first.
func (c *photoCluster) destroySouth() {
	c.servers[1].stop()
	c.servers = c.servers[:1]
	_, err := c.servers[0].network.Revoke(c.t.Context(), "south", "root")
	require.NoError(c.t, err)
}

func (c *photoCluster) hasNothingOnlyHere() bool {
	return len(c.laptop.ListUnconfirmed()) == 0 && c.laptop.GetValues().GetUnconfirmed().Count == 0
}

// requireSafe requires that each photo of the laptop reads on a server, if its status has nothing only there.
func (c *photoCluster) requireSafe(steps []string) {
	require.NoError(c.t, valueReplica{c.laptop.network}.ScanReferences(context.Background(), false, func(reference valuesync.Reference) {
		require.True(c.t, !c.hasNothingOnlyHere() || slices.ContainsFunc(c.servers, func(server *testNode) bool {
			// Store.Read would show the damage to the server.
			return server.GetValues().Has(reference.Key) && valuestore.ComputeKey(damagetest.ReadFile(c.t, server.GetOptions().FileSystem, getValuePath(reference.Key))) == reference.Key
		}), "no server holds %s after %q", reference.Key, steps)
	}))
}

// TestEachPhotoIsOnAServerUnlessItIsOnlyHere sends photos by links and by new and old bundles, while servers collect, are damaged,
// restored or revoked. The laptop hears once from a server after each such fault.
func TestEachPhotoIsOnAServerUnlessItIsOnlyHere(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := newPhotoCluster(t), rand.New(rand.NewPCG(seed, 0))
			backups, answers := map[*testNode]*vfs.MemFS{}, map[*testNode][][]byte{}
			var steps []string
			for range 50 {
				server, id, photoSeed := c.servers[random.IntN(len(c.servers))], random.IntN(2), random.IntN(3)
				actions := map[string]func(){
					"write":  func() { c.laptop.putPhoto(id, photoSeed) },
					"delete": func() { c.laptop.Write(func(writer *storetest.Writer) { writer.Remove("photos", id) }) },
					"upload": func() { c.carryBundle(c.laptop, server) },
					"exchange": func() {
						c.carryBundle(c.laptop, server)
						answers[server] = append(answers[server], c.carryBundle(server, c.laptop))
					},
					"repeat answers": func() {
						for _, file := range answers[server] {
							c.applyInAnyOrder(c.laptop, file)
						}
					},
					"sync":    func() { c.syncLaptop(server) },
					"collect": func() { server.CollectAll() },
					"restart": func() { c.laptop.stop(); c.laptop.CutPower(); c.laptop.restartAsCommand() },
					"backup":  func() { backups[server] = server.CopyDisk() },
					"restore": func() {
						if backups[server] != nil && len(c.servers) == 2 {
							c.restore(server, backups[server])
							answers[server] = append(answers[server], c.carryBundle(server, c.laptop))
						}
					},
					"damage and write": func() {
						c.laptop.putPhoto(id, photoSeed)
						server.damagePhoto(photoSeed)
					},
					"revoke": func() {
						if len(c.servers) == 2 && len(steps) > 30 {
							c.destroySouth()
							c.carryBundle(c.servers[0], c.laptop)
						}
					},
				}
				names := append(slices.Sorted(maps.Keys(actions)), "write", "delete", "exchange", "exchange")
				name := names[random.IntN(len(names))]
				steps = append(steps, fmt.Sprint(name, " ", server.name, " ", id, photoSeed))
				actions[name]()
				c.requireSafe(steps)
			}
			c.syncLaptop(c.servers[0])
			require.True(t, c.hasNothingOnlyHere(), "%q", steps)
			c.requireSafe(steps)
		})
	}
}

// damagePhoto zeroes a sector of the file, if the node has it.
func (n *testNode) damagePhoto(seed int) {
	if key := valuestore.ComputeKey(makePhoto(seed)); n.GetValues().Has(key) {
		damagetest.DamageAt(n.t, n.Disk, getValuePath(key), damagetest.ZeroSector, 1024)
	}
}

func TestConfirmationEndsWithTheRevocationOfItsServer(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		c := newPhotoCluster(t)
		north, south := c.servers[0], c.servers[1]
		c.laptop.putPhoto(1, 1)
		c.syncLaptop(south)
		require.True(t, c.hasNothingOnlyHere())
		north.Pull(c.laptop.Node)
		c.destroySouth()
		if isRestarted {
			c.laptop.stop()
			c.laptop.Pull(north.Node)
			c.laptop.restartAsCommand()
		} else {
			c.laptop.Pull(north.Node)
		}
		waitUntil(t, "the photo is only here", func() bool { return c.laptop.network.GetValues().GetStatus().UnconfirmedValueCount == 1 })
		c.syncLaptop(north)
		require.True(t, c.hasNothingOnlyHere())
		c.requireSafe(nil)
	}
}

func TestOldBundleDoesNotConfirmALaterWrite(t *testing.T) {
	t.Parallel()
	c := newPhotoCluster(t)
	server := c.servers[0]
	c.laptop.putPhoto(1, 1)
	c.carryBundle(c.laptop, server)
	answer := c.carryBundle(server, c.laptop)
	require.True(t, c.hasNothingOnlyHere())
	c.laptop.putPhoto(2, 1)
	c.laptop.applyBundle(answer)
	require.EqualValues(t, 1, c.laptop.GetValues().GetUnconfirmed().Count)
}

func TestBundleOfARestoredServerWithdrawsOnlyItsLostValues(t *testing.T) {
	t.Parallel()
	c := newPhotoCluster(t)
	server := c.servers[0]
	var backup *vfs.MemFS
	for id := range 2 {
		backup = server.CopyDisk()
		c.laptop.putPhoto(id, id)
		c.carryBundle(c.laptop, server)
		c.carryBundle(server, c.laptop)
	}
	require.True(t, c.hasNothingOnlyHere())
	c.restore(server, backup)
	c.carryBundle(server, c.laptop)
	require.EqualValues(t, 1, c.laptop.GetValues().GetUnconfirmed().Count)
	c.carryBundle(c.laptop, server)
	require.True(t, server.GetValues().Has(valuestore.ComputeKey(makePhoto(1))))
}

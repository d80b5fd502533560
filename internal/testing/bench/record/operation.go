// Package record defines the history of a fleet run: every request that a client made and what came back.
//
// A history is a set of files of JSON lines. A request that can change data is written before it is sent,
// and its response in a second line with the same ID. A client that dies thus leaves no unrecorded write,
// and a request without a response may or may not have taken effect.
package record

import (
	"time"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/measure"
)

// Kind says what an Operation asked for.
type Kind string

// The kinds of transaction. Each first reads a Snapshot. A written cell or key holds the operation's ID.
const (
	KindRead      Kind = "read"
	KindEdit      Kind = "edit"      // writes Column of the snapshot's patient
	KindNarrow    Kind = "narrow"    // moves one bound of the patient's CHECK towards the other
	KindAdmit     Kind = "admit"     // inserts the patient PatientID
	KindPrescribe Kind = "prescribe" // inserts a prescription of the patient
	KindTransfer  Kind = "transfer"  // moves the patient to another clinic
	KindDelete    Kind = "delete"    // deletes the patient, which cascades to its prescriptions
)

// The other requests that change a node.
const (
	KindMeasure Kind = "measure" // inserts one row into measurements
	KindProbe   Kind = "probe"   // sets the node's row of probes to Start
	KindRevert  Kind = "revert"  // reverts the operation whose ID is Target
	KindResolve Kind = "resolve" // resolves a conflict of the patient with the action Target
	KindMigrate Kind = "migrate" // adds Column to patients
	KindFetch   Kind = "fetch"   // adds the patient Target to the node's scope
	KindCollect Kind = "gc"
)

// The requests on a Batch, which is the rows that one import adds to samples. Only the importing node makes
// the first four, each of which writes every row of the batch and leaves it with Content.
const (
	KindImport        Kind = "import"
	KindRewrite       Kind = "rewrite"
	KindRevertRewrite Kind = "revert_rewrite"
	KindDeleteBatch   Kind = "delete_batch"
	KindAnnotate      Kind = "annotate" // sets the note of one row that has none
	KindBatchRead     Kind = "batch_read"
	KindShowRewrite   Kind = "show_rewrite" // reads the commit Target, which gives Revisions
)

// The requests on forms, whose statements stay prepared while its schema changes.
const (
	KindSubmit       Kind = "submit"        // inserts a form whose key and answer are the operation's ID
	KindCompare      Kind = "compare"       // runs one query in several ways, which gives Results
	KindMigrateForms Kind = "migrate_forms" // applies the ALTER TABLE clause Target
)

// KindReadPast gives two Results, or none if nothing changed: a copy of the counters that has applied the change feed, and AS OF its last change.
const KindReadPast Kind = "read_past"

// KindDispense adds 1 to the counter of the supply Target, and inserts a row of dispensings whose key is the operation's ID.
const KindDispense Kind = "dispense"

// The requests on photos, whose images are lazy. The key of a photo is the ID of the operation that added it.
const (
	KindAddPhoto       Kind = "add_photo"
	KindReadPhotos     Kind = "read_photos"
	KindPrefetchPhotos Kind = "prefetch_photos"
	KindEvictPhotos    Kind = "evict_photos"
	KindFinalPhotos    Kind = "final_photos" // reads all, after the load and the faults
)

// The requests on beds, whose keys pass from row to row, and on badges, whose duplicates are resolved.
const (
	KindReplaceOccupant Kind = "replace_occupant" // replaces Bed, if any, by a row whose occupant is the operation's ID
	KindOrderDiet       Kind = "order_diet"       // sets the diet of Bed to the operation's ID; a trigger inserts a meal with that key
	KindIssueBadge      Kind = "issue_badge"      // inserts a row whose key is the operation's ID, with the number Target
	KindDeleteDuplicate Kind = "delete_duplicate"
)

// The observations.
const (
	KindProbeRead Kind = "probe_read"
	KindStatus    Kind = "status"
	KindDigest    Kind = "digest"
	KindFinal     Kind = "final"
)

// The faults. The checker needs only KindDiskLoss.
const (
	KindFault Kind = "fault" // described by Target
	// KindDiskLoss says that between Start and End, the node's disk was replaced by a copy that holds at
	// least what the node had at BackupTime. A BackupTime of 0 is an empty disk.
	KindDiskLoss Kind = "disk_loss"
)

// Outcome says how a request ended.
type Outcome string

// The outcomes.
const (
	Unanswered   Outcome = ""
	Acknowledged Outcome = "ok"
	// Failed requests certainly changed nothing.
	Failed Outcome = "failed"
)

// Time is a wall-clock time in microseconds since the Unix epoch.
type Time int64

// GetTime returns the current time.
func GetTime() Time { return Time(time.Now().UnixMicro()) }

// Subtract returns the duration from earlier to t.
func (t Time) Subtract(earlier Time) time.Duration {
	return time.Duration(t-earlier) * time.Microsecond
}

// Operation is one request and its response.
type Operation struct {
	ID      string  `json:"id"`
	Node    string  `json:"node,omitempty"`
	Phase   string  `json:"phase,omitempty"`
	Kind    Kind    `json:"kind,omitempty"`
	Start   Time    `json:"start,omitempty"`
	End     Time    `json:"end,omitempty"`
	Outcome Outcome `json:"outcome,omitempty"`
	Error   string  `json:"error,omitempty"`
	// Scope is the clinic whose patients Node holds, and is empty for a full node.
	Scope string `json:"scope,omitempty"`

	// A session is a chain of transactions on one node, each of which also sets the session's counter to
	// its Sequence. The counters in a snapshot therefore say exactly which of them it includes.
	Session    string `json:"session,omitempty"`
	Sequence   int    `json:"sequence,omitempty"`
	PatientID  int64  `json:"patient_id,omitempty"`
	Column     string `json:"column,omitempty"`
	Target     string `json:"target,omitempty"`
	BackupTime Time   `json:"backup_time,omitempty"`
	// Commit is the ID of a write's commit, if known. LostCommits are those that a repair reported as lost or incomplete.
	Commit      string   `json:"commit,omitempty"`
	LostCommits []string `json:"lost_commits,omitempty"`
	// IncompleteCommits are those of LostCommits of which the repair committed a part again.
	IncompleteCommits []string `json:"incomplete_commits,omitempty"`
	// ListsEveryLoss says that a KindDiskLoss destroyed none of its node's own commits but LostCommits.
	ListsEveryLoss bool `json:"lists_every_loss,omitempty"`
	// IsKnownToNode says that a node can tell its KindDiskLoss from its files, as after "meshdb backup" but not after a copy.
	IsKnownToNode bool `json:"known_to_node,omitempty"`
	// ReplicaCount is the number of other nodes that had to hold the commit before its acknowledgement.
	ReplicaCount int `json:"replica_count,omitempty"`
	// IsOnBranch says that the transaction ran on a branch. Its outcome is that of the branch's merge.
	IsOnBranch bool   `json:"on_branch,omitempty"`
	Batch      string `json:"batch,omitempty"`
	// Content describes all rows of a batch, and is empty if there is none. Batches holds it by batch.
	Content string            `json:"content,omitempty"`
	Batches map[string]string `json:"batches,omitempty"`
	// Photos holds the SHA-256 of each image that was written or read, by its key. It is empty for a read that failed.
	Photos map[string]string `json:"photos,omitempty"`
	// Results come from one snapshot. The last is that of a statement that cannot have reused a plan.
	Results   []string         `json:"results,omitempty"`
	Revisions []RevisionChange `json:"revisions,omitempty"`
	// Bed is the row that the transaction read before its write. Meals are its children, which a KindReplaceOccupant deletes.
	Bed   *Bed     `json:"bed,omitempty"`
	Meals []string `json:"meals,omitempty"`

	Snapshot *Snapshot       `json:"snapshot,omitempty"`
	Probes   map[string]Time `json:"probes,omitempty"`
	Status   *Status         `json:"status,omitempty"`
	Digest   *Digest         `json:"digest,omitempty"`
	// ScopeDigests holds a full node's digests by scope, each of its own snapshot.
	ScopeDigests map[string]Digest `json:"scope_digests,omitempty"`
	// StateHash is a hash of the node's State, which not every KindFinal operation holds in full.
	StateHash string `json:"state_hash,omitempty"`
	State     *State `json:"state,omitempty"`

	isLogged bool
}

// IsBatchWrite reports whether the operation writes every row of its Batch.
func (o *Operation) IsBatchWrite() bool { return o.Batch != "" && o.Kind != KindAnnotate }

// Counters maps a session to the Sequence of its last transaction.
type Counters map[string]int

// Snapshot is what one transaction read.
type Snapshot struct {
	// Time is when the reads had finished.
	Time Time `json:"time"`
	// Counters holds the sessions of Cohort. Mirrors is a second table that the same transactions write.
	Cohort   int      `json:"cohort"`
	Counters Counters `json:"counters"`
	Mirrors  Counters `json:"mirrors"`
	Patient  *Patient `json:"patient,omitempty"`
}

// Patient is a row of patients with the IDs of its prescriptions.
type Patient struct {
	ID     int64  `json:"id"`
	Chart  string `json:"chart"`
	Clinic string `json:"clinic"`
	// Cells holds the columns that KindEdit writes.
	Cells         map[string]string `json:"cells"`
	Low           int               `json:"low"`
	High          int               `json:"high"`
	Prescriptions []string          `json:"prescriptions,omitempty"`
}

// Bed is a row of beds.
type Bed struct {
	ID       string `json:"id"`
	Occupant string `json:"occupant"`
	Diet     string `json:"diet"`
}

// RevisionChange is what a commit did to the revision of one row of samples. An absent value is 0.
type RevisionChange struct {
	Before int `json:"before"`
	After  int `json:"after"`
}

// State is everything that the workload can see on a node.
type State struct {
	Counters Counters           `json:"counters"`
	Mirrors  Counters           `json:"mirrors"`
	Patients map[int64]*Patient `json:"patients"`
	// Prescriptions maps each prescription to its patient, who may be missing.
	Prescriptions map[string]int64  `json:"prescriptions"`
	Measurements  []string          `json:"measurements"`
	Columns       []string          `json:"columns"`
	Conflicts     []client.Conflict `json:"conflicts"`
	Batches       map[string]string `json:"batches"`
	Notes         []string          `json:"notes"`
	// Answers maps each form to its answer.
	Answers map[string]string `json:"answers"`
	Beds    []Bed             `json:"beds"`
	// Meals holds, for each meal, the row of beds that its trigger saw.
	Meals map[string]Bed `json:"meals"`
	// Badges maps each badge to its number.
	Badges map[string]string `json:"badges"`
	// Supplies maps each supply to its counter, and Dispensings each dispensing to its supply.
	Supplies    map[string]string `json:"supplies"`
	Dispensings map[string]string `json:"dispensings"`
}

// Status holds a node's totals since its start.
type Status struct {
	CommitCount              int64 `json:"commit_count"`
	BytesSent                int64 `json:"bytes_sent"`
	BytesReceived            int64 `json:"bytes_received"`
	DuplicateCommitsReceived int64 `json:"duplicate_commits_received"`
	// PendingHistoryCommitCount is no total, and is positive between a state sync and the arrival of its history.
	PendingHistoryCommitCount int64 `json:"pending_history_commit_count,omitempty"`
	measure.Usage
}

// Digest is the response of GET /api/v1/digest.
type Digest struct {
	CommitSet string `json:"commit_set"`
	Tables    string `json:"tables"`
	Conflicts string `json:"conflicts"`
}

// HasEqualContent compares the rows and conflicts, and not the commit sets.
func (d Digest) HasEqualContent(other Digest) bool {
	return d.Tables == other.Tables && d.Conflicts == other.Conflicts
}

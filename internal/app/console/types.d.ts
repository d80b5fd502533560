/** What createElement accepts as children. false, null and undefined render nothing. */
type Content = Node | string | false | null | undefined | Content[];

// The rest is the JSON API's responses, as far as the console reads them. The Go types are in packages api,
// history and conflict.

/** A cell's value. An integer outside the safe range is a string; see parseJSON in assets/api.js. */
type Scalar = string | number | null;

interface Account { account: string; administrator: boolean; reader: boolean; procedures: string[] }

interface NodeStatus {
  node: string;
  ready: boolean;
  commit_count: number;
  commit_set: string;
  encrypted: boolean;
  recovery_key?: string;
  unconfirmed_commit_count: number;
  unconfirmed_value_count: number;
  unconfirmed_value_bytes: number;
  missing_value_count: number;
  missing_value_bytes: number;
  prefetch?: PrefetchProgress;
  pending_history_commit_count: number;
  row_count: number;
  open_conflicts: number;
  bytes_sent: number;
  bytes_received: number;
  links: Link[];
  not_ready_reason?: string;
  lost_commits?: { reason: string };
  sync: SyncStatus;
  clock_offset_seconds: number;
  damage: { file: string; problem: string }[];
  disk_stalled: boolean;
  scope?: ScopeStatus;
}

interface ScopeStatus { name: string; last_download?: string; last_download_from?: string; limits: string[] }
interface ScopeRoot extends TableName { column_name: string }
interface ScopeTableRule extends TableName { rule: string; owner_key?: string; row_count?: number; note?: string }
interface ScopePin { row_key: Scalar[] | null; requester: string; expires_at: string }
interface Scope { name: string; values: Scalar[]; members: string[]; accounts: string[] | null; pins: ScopePin[] }
interface ScopeDescription { root: ScopeRoot | null; tables: ScopeTableRule[]; scopes: Scope[]; warnings?: string[] }

interface SyncStatus {
  state: 'complete' | 'syncing' | 'interrupted' | 'offline';
  complete_as_of?: string;
  sending: TransferProgress;
  receiving: TransferProgress;
  problem?: SyncProblem;
}

interface TransferProgress { remaining_commits: number; done_bytes: number; total_bytes: number; seconds_left?: number }
interface SyncProblem { code: 'revoked' | 'upgrade_this_node' | 'upgrade_peer' | 'upload_only' | 'original_running' | 'failed'; member: string; message: string }
interface Link { member: string; commits_to_receive: number }

interface Member {
  name: string;
  administrator: boolean;
  revoked: boolean;
  self: boolean;
  address?: string;
  scope?: string;
  connected: boolean;
  last_contact?: string;
  last_contact_with?: string;
  version?: string;
  outdated: boolean;
  commits_behind: number;
  commits_ahead: number;
  clock_offset_seconds: number;
  missing_value_count: number;
}

interface UpgradeStatus { cluster_version: number; latest_version: number; outdated_members: Member[] }

interface ValueTotals {
  count: number;
  bytes: number;
}

type PrefetchProgress = Record<'selected' | 'fetched' | 'unavailable' | 'skipped', ValueTotals>;

interface Commit {
  id: string;
  node: string;
  author: string;
  user?: string;
  time?: string;
  arrival_time?: string;
  kind: string;
  message: string;
  parents: string[];
  row_count: number;
  pruned?: boolean;
}

interface CommitResult { commit: string | null; conflict_count: number; preview?: Preview }
interface ResolutionResult extends CommitResult {
  skipped_count?: number;
  skipped_rows?: RowName[];
  joined_count?: number;
  joined_rows?: RowName[];
  key?: Scalar[];
  shared_edits?: SharedEdit[];
}
interface SharedEdit extends RowName { column_name: string; value: Scalar }
interface ReviewList { dependent_rows: DependentRow[] | null; dependent_row_count: number }
interface DependentRow extends RowName { parent: RowName; foreign_key: string; commit: string; written_by?: Commit }

interface Preview {
  token: string;
  tables: TablePreview[];
  schema_changes: string[];
  updated_rows?: (RowName & RowEffect)[];
  opened_conflicts?: (Preview['closed_conflicts'][number] & { removed_value?: Scalar; key_holder?: RowName })[];
  row_texts?: (RowName & { effect: string; texts: Record<string, string> })[];
  unapplied_value_count?: number;
  unapplied_values?: (RowName & { column_name: string; policy: string; value: Scalar; shown_value: Scalar })[];
  irreversible?: boolean;
  closed_conflict_count: number;
  closed_conflicts: (RowName & { id: string; kind: string; column_name?: string })[];
}

interface TablePreview extends OperationCounts { restored_count: number; deleted_rows: Scalar[][]; restored_rows: Scalar[][] }

interface TableName { database: string; table_name: string }
/** `row_id`, or the ID of a conflict of the row as `conflict`, tells it from other rows with its key. */
interface RowName extends TableName { row_key: Scalar[]; row_id?: string; conflict?: string }
interface OperationCounts extends TableName { inserted_count: number; updated_count: number; deleted_count: number }
interface ColumnChange { column: string; before?: Scalar; after?: Scalar; discarded?: Scalar[]; pending?: boolean; policy?: string; name_reused?: boolean }
interface RowEffect {
  action: 'insert' | 'update' | 'delete' | 'replace';
  outcome?: 'restored' | 'kept' | 'kept_deleted' | 'separated' | 'split';
  columns: ColumnChange[];
  pending?: boolean;
  incomplete?: boolean;
  moved_to?: Scalar[];
}
interface Changes { schema_changes: string[]; row_count: number; rows: (RowName & RowEffect)[] }
interface CommitDetail extends Changes { commit: Commit; reverted_by?: string }

interface RowHistory extends RowName {
  values: Record<string, Scalar> | null;
  other_rows?: RowName[];
  versions: (RowEffect & { commit: Commit; other_row_id?: string })[];
}

interface PastRow { row: RowName | null; key_holder?: RowName; tables: Table[] }

type ResolutionAction = 'keep' | 'choose' | 'restore' | 'delete' | 'separate' | 'combine';
interface Origin { commit: string; node: string; pending?: boolean; moved_to?: Scalar[]; previous_row?: boolean; rewritten_by?: string }

interface Insertion extends Origin {
  values?: Record<string, Scalar>;
  child_counts?: Record<string, number>;
  shared_child_counts?: Record<string, number>;
  inseparable_column?: string;
}

interface Version extends Origin {
  id: string;
  column: string;
  value: Scalar;
  priority: string;
  shown: boolean;
  computed?: boolean;
  inserts?: string[];
  group_values?: Record<string, Scalar>;
}

interface Conflict extends RowName {
  id: string;
  revision: string;
  kind: string;
  column_name?: string;
  actions: ResolutionAction[];
  commits?: Commit[];
  detail: {
    reason?: string;
    cause?: string;
    statement?: string;
    constraint?: string;
    expression?: string;
    columns?: string[];
    values?: Scalar[];
    parent_table?: string;
    versions: Version[];
    parent_inserts?: string[];
    parent_moved_to?: Scalar[];
    separated_to?: Scalar[][];
    insertions?: Insertion[];
    deletions?: Origin[];
    change?: Origin;
    changes?: Origin[];
  };
}

interface ConflictListing { conflicts: Conflict[]; conflict_count: number; unattributed_count?: number }
interface Obstacle { kind: string; table_name?: string; parent_table?: string; columns?: string[]; holder?: RowName }

interface PendingInvitation { name: string; administrator: boolean; scope?: string; expires_at?: string }

interface Branch { name: string; creator?: string; base_time: string; unmerged_commit_count: number; can_merge: boolean; can_replace: boolean }

interface TableColumn { name: string; type: string; policy?: string }

interface Reference extends TableName { columns: string[]; parent_columns: string[] }

interface Table {
  database: string;
  name: string;
  columns: TableColumn[];
  primary_key: string[];
  references: Reference[];
  unique_references?: Reference[];
  former_children?: string[];
  outside_scope?: boolean;
  row_count: number;
  conflict_count: number;
  local: boolean;
  can_update: boolean;
}

interface StatementResult {
  columns?: { name: string; number?: boolean }[];
  rows?: (string | null)[][];
  truncated?: boolean;
  row_count: number;
  warnings?: string[];
}

package intent

import "fmt"

// LossKind classifies a Loss.
type LossKind string

// The kinds of Loss.
const (
	// LostWrite, LostKeyUpdate, LostReference and LostDecision are neither in effect nor in a conflict.
	LostWrite     LossKind = "lost write"
	LostKeyUpdate LossKind = "lost key update"
	LostReference LossKind = "lost reference"
	LostDecision  LossKind = "lost decision"
	// UndoneDeletion is a deleted row that is shown without a conflict.
	UndoneDeletion LossKind = "undone deletion"
	// WrongParent is a child that refers to another row than its author meant.
	WrongParent LossKind = "wrong parent"
	// MissingChild is a parent that returned without a child which was deleted or detached with it.
	MissingChild LossKind = "missing child"
	// MissingMovedChild is a parent that lacks a child although the key update which took that child is reverted.
	MissingMovedChild LossKind = "missing moved child"
	// InexactUndo is a revert of the node's last commit that gives another state than the one before that commit.
	InexactUndo LossKind = "inexact undo"
	// IncompleteRevert is the same for an earlier commit whose rows nobody has changed since.
	IncompleteRevert LossKind = "incomplete revert"
	// DisplacedEdit is a shown value that a revert or merge hid, although the reverted or merged work had not seen it.
	DisplacedEdit LossKind = "displaced edit"
	// UnlistedDeletion is a row that a resolution deleted, although its conflicts were about another.
	UnlistedDeletion LossKind = "unlisted deletion"
	// RevealedRow is a hidden row that a transaction made appear.
	RevealedRow LossKind = "revealed row"
	// IncompleteSeparation is a separation that does not give two rows, each with its own children.
	IncompleteSeparation LossKind = "incomplete separation"
)

// Loss is one difference between what a node shows and what its users meant.
type Loss struct {
	Kind    LossKind
	Message string
}

func newLoss(kind LossKind, format string, arguments ...any) Loss {
	return Loss{kind, fmt.Sprintf(format, arguments...)}
}

func (l Loss) String() string { return string(l.Kind) + ": " + l.Message }

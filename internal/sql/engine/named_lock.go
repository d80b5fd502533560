package engine

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

const namedLockRetryInterval = time.Millisecond

// cancellableGetLock is GET_LOCK. go-mysql-server's waits without checking its context.
type cancellableGetLock struct{ *function.GetLock }

func newGetLockFunction(ctx *sql.Context, locks *sql.LockSubsystem) sql.Function {
	create := function.CreateNewGetLock(ctx, locks)
	return sql.Function2{Name: "get_lock", Fn: func(ctx *sql.Context, name, timeout sql.Expression) sql.Expression {
		return &cancellableGetLock{create(ctx, name, timeout).(*function.GetLock)}
	}}
}

func (g *cancellableGetLock) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	rebuilt, err := g.GetLock.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return &cancellableGetLock{rebuilt.(*function.GetLock)}, nil
}

// Eval repeats an attempt that does not wait. A negative timeout never ends.
func (g *cancellableGetLock) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	name, err := g.LeftChild.Eval(ctx, row)
	if err != nil || name == nil {
		return nil, err
	}
	timeout, err := g.RightChild.Eval(ctx, row)
	if err == nil && timeout != nil {
		timeout, _, err = types.Float64.Convert(ctx, timeout)
	}
	if err != nil || timeout == nil {
		return nil, err
	}
	attempt, err := g.GetLock.WithChildren(ctx, expression.NewLiteral(name, g.LeftChild.Type(ctx)), expression.NewLiteral(int64(0), types.Int64))
	if err != nil {
		return nil, err
	}
	for start, seconds := time.Now(), timeout.(float64); ctx.Err() == nil; time.Sleep(namedLockRetryInterval) {
		if isAcquired, err := attempt.Eval(ctx, nil); err != nil || isAcquired != int8(0) || seconds >= 0 && time.Since(start).Seconds() >= seconds {
			return isAcquired, err
		}
	}
	return nil, ctx.Err()
}

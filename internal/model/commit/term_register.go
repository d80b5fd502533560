package commit

// A column with the policy sum has a second register, for the terms that are added to its value. Its ID is derived from the column's: that of a
// column of CREATE TABLE, which is at most 4,096, gets termBit, and that of an added column loses AddedColumnBit.
const (
	// AddedColumnBit is set in the ID of a column that CREATE TABLE did not declare.
	AddedColumnBit ColumnID = 1 << 31
	termBit        ColumnID = 1 << 13
)

// GetTermRegister returns the ID of the register for the terms of a column. For one added column in 131,072, GetOwner of the result is another ID.
func (id ColumnID) GetTermRegister() ColumnID {
	if id&AddedColumnBit != 0 {
		return id &^ AddedColumnBit
	}
	return id | termBit
}

// IsTermRegister reports whether id is a result of GetTermRegister.
func (id ColumnID) IsTermRegister() bool {
	return id > termBit && (id <= termBit+termBit/2 || id > SeparationColumn && id < AddedColumnBit)
}

// GetOwner returns the column of a term register, or else id.
func (id ColumnID) GetOwner() ColumnID {
	switch {
	case !id.IsTermRegister():
		return id
	case id > SeparationColumn:
		return id | AddedColumnBit
	}
	return id &^ termBit
}

# A merged view kept its branch's name

The history tester, a model, found it. On nodes without the branch, the view failed with error 1049.

The catalog stored the statement as written, and each use resolved its qualifier again. The qualifier of the object's name and of a trigger's table is now removed when it is stored or read, so older objects work too. A qualifier of the own branch in the body is removed when it is stored, and one of another database of the branch is refused.

`TestObjectOfBranchWorksAfterMerge` and `TestObjectStoredAsWrittenWorks` show it. Each use of a view scans its text once more; not measured.

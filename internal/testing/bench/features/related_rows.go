package features

import (
	"fmt"
	"net/http"

	"meshdb/internal/app/api"
	"meshdb/internal/history"
)

// measureRelatedRows gives a new subject one sample, marks that in a review list, deletes it, and finds it again from the subject.
func (s *suite) measureRelatedRows(created trial) error {
	const subjectKey, sampleKey = "reviewed", "reviewed-sample"
	var mistake, insertion string
	var review history.Review
	var related history.RelatedRows
	err := runSteps(s.execute(s.server, fmt.Sprintf("INSERT INTO %s VALUES ('%s', 'right')", created.subjects, subjectKey)),
		s.commitStatement(fmt.Sprintf("UPDATE %s SET label = 'wrong' WHERE id = '%s'", created.subjects, subjectKey), &mistake),
		s.commitStatement(fmt.Sprintf("INSERT INTO %s VALUES ('%s', '%s', -1, '')", created.samples, sampleKey, subjectKey), &insertion))
	if err != nil {
		return err
	}
	mark := api.ReviewMarkRequest{ReviewMark: history.ReviewMark{Table: created.samples, RowKey: sampleKey, Commit: insertion}}
	listRelatedRows := func() error {
		return s.server.GetClient().Call(s.ctx, http.MethodGet, "/related-rows?former=true&table="+created.subjects+"&row_key="+subjectKey, nil, &related)
	}
	return runSteps(s.runCommand(new(any), "revert", mistake),
		func() error {
			return s.measureRequest(&Result{Name: "mark_reviewed"}, s.post("/commits/"+mistake+"/review", mark, nil), s.runCommand(&review, "review", mistake),
				func() error { return checkEqual("dependent_row_count", review.DependentRowCount, 0) })
		},
		s.execute(s.server, fmt.Sprintf("DELETE FROM %s WHERE id = '%s'", created.samples, sampleKey)),
		func() error {
			return s.measureRequest(&Result{Name: "related_rows", Count: int64(len(created.notes))}, listRelatedRows,
				func() error { return checkEqual("the number of related rows", len(related.Rows), 1) },
				func() error { return checkEqual("the sample's relation", related.Rows[0].Relation, "deleted") })
		})
}

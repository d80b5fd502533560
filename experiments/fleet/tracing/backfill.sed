# internal/sync/statesync/backfill.go
s/^\tstepBytes := r.GetOptions().StepBytes/&; println("trace: adding history, with row history:", j.Admission.RemainingGap.LacksRowHistory)/

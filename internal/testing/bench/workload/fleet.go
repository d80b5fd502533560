package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
)

// fleetRowNumberInterval separates the numbers of the rows that different streams insert.
const fleetRowNumberInterval = 400_000

// FleetOptions sizes the clinic workload for a fleet. Each clinic has its own patients and a server; the first
// HomeClinicCount also have laptops.
type FleetOptions struct {
	// ClinicOptions has the total Backlog of all servers, and the LaptopCount of one home clinic.
	ClinicOptions
	ClinicCount, HomeClinicCount int
}

// Member is a node of a fleet, and the name of its stream.
type Member struct {
	Name        string
	ClinicIndex int
	// LaptopNumber is 0 for a server, and counts from 1 in each clinic. It is the phase of the member's stream.
	LaptopNumber   int
	OperationCount int
}

// IsServer reports whether the member is its clinic's server.
func (m Member) IsServer() bool { return m.LaptopNumber == 0 }

// Validate returns an error unless the generator supports the options.
func (o FleetOptions) Validate() error {
	if o.HomeClinicCount < 1 || o.HomeClinicCount > o.ClinicCount || o.ClinicCount > 100 {
		return fmt.Errorf("expected 1 <= home clinics <= clinics <= 100, got %d and %d", o.HomeClinicCount, o.ClinicCount)
	}
	return o.validate()
}

// ListMembers returns the servers by clinic, and then the laptops.
func (o FleetOptions) ListMembers() (members []Member) {
	for clinic := range o.ClinicCount {
		members = append(members, Member{fmt.Sprintf("server%02d", clinic+1), clinic, 0, o.Backlog / o.ClinicCount})
	}
	for clinic := range o.HomeClinicCount {
		for number := 1; number <= o.LaptopCount; number++ {
			members = append(members, Member{fmt.Sprintf("laptop%02d-%02d", clinic+1, number), clinic, number, o.LaptopBacklog})
		}
	}
	return members
}

// GenerateFleetBase writes the schema and the base rows of all clinics into directory.
func GenerateFleetBase(directory string, options FleetOptions) (*Workload, error) {
	base, err := writeFleetStreams(directory, options, nil)
	if err != nil {
		return nil, err
	}
	return base.workload, base.writeBase()
}

// GenerateMemberStream writes the stream of member into directory. A stream does not depend on the others, so each
// machine can generate its own. The streams of one clinic overlap by chance.
func GenerateMemberStream(directory string, options FleetOptions, member Member) (*Workload, error) {
	base, err := writeFleetStreams(directory, options, []Member{member})
	if err != nil {
		return nil, err
	}
	return base.workload, nil
}

// GenerateFleetPart writes into directory the base rows of one clinic and the streams of members, which belong to it.
func GenerateFleetPart(directory string, options FleetOptions, clinicIndex int, members []Member) (*Workload, error) {
	base, err := writeFleetStreams(directory, options, members)
	if err != nil {
		return nil, err
	}
	base.clinicIndex, base.clinicCount, base.workload.IsPartial = clinicIndex, options.ClinicCount, true
	return base.workload, base.writeBase()
}

// writeFleetStreams writes the streams of members, and returns the generator of the base rows.
func writeFleetStreams(directory string, options FleetOptions, members []Member) (*generator, error) {
	if err := cmp.Or(options.Validate(), os.MkdirAll(directory, 0o755)); err != nil {
		return nil, err
	}
	base := newGenerator(directory, options.ClinicOptions)
	base.workload.Phases = map[string]int{}
	for _, member := range members {
		stream := serverStreamID + streamID(slices.Index(options.ListMembers(), member))
		g := base.cloneForStream(stream)
		g.clinicIndex, g.clinicCount, g.workload.Phases[member.Name] = member.ClinicIndex, options.ClinicCount, member.LaptopNumber
		if err := g.writeStream(member.Name, stream, member.OperationCount, nil); err != nil {
			return nil, err
		}
	}
	return base, nil
}

// cloneForStream returns a generator with the same rows and workload, and with random numbers and keys of its own.
func (g *generator) cloneForStream(stream streamID) *generator {
	clone := *g
	clone.random, clone.streamKeyInterval = rand.New(rand.NewPCG(g.options.Seed, uint64(stream)<<32)), 1<<32
	clone.rows, clone.patientRows, clone.lastNumbers = slices.Clone(g.rows), slices.Clone(g.patientRows), slices.Clone(g.lastNumbers)
	for patient, rows := range clone.patientRows {
		clone.patientRows[patient] = slices.Clip(rows)
	}
	for table := range clone.lastNumbers {
		clone.lastNumbers[table] += int32(stream) * fleetRowNumberInterval
	}
	return &clone
}

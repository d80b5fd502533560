package scoped

import (
	"regexp"
	"slices"
)

// disclosureOracle decides from the statements alone, without the rules of membership, which scopes may hold a written value.
//
// Each insert of a patient is an entity. An insert, transfer or pin grants an entity to a clinic. A value of the entity may reach that clinic
// unless its author had seen a transfer that ended the grant. A value also belongs to each entity to which a statement gives its row or an ancestor.
type disclosureOracle struct {
	grants []*grant
	values map[string]writtenValue
	// mergedInto links the entities whose rows a statement has combined.
	mergedInto map[string]string
	// remainingEntities has those that stayed in the row of a collision that a resolution has separated.
	remainingEntities []string
	// entitiesByKey has the entities that have had each table and key.
	entitiesByKey map[[2]string][]string
	// newParents has, by table and key, the parents that statements have given to a row whose patient the workload cannot tell.
	newParents map[[2]string][]shownRow
	// movedKeys has the keys that key updates have given to the row with each table and key, or taken from it.
	movedKeys map[[2]string][][2]string
}

type grant struct {
	entity, clinic, step string
	// isPermanent is true if no transfer ends the grant.
	isPermanent bool
	endingSteps []string
}

type writtenValue struct {
	row          shownRow
	authorClinic string
	seenSteps    []string
	// seenEntities has the entities of the collision that the author saw. A separation leaves the value in the row that remains.
	seenEntities []string
}

// valuePattern matches the unique values that the workload writes.
var valuePattern = regexp.MustCompile(`value\d+`)

func (o *disclosureOracle) findEntity(entity string) string {
	for o.mergedInto[entity] != "" {
		entity = o.mergedInto[entity]
	}
	return entity
}

// mergeEntities makes entities one, which each clinic that has had any of them may hold for good.
func (o *disclosureOracle) mergeEntities(entities ...string) {
	for _, entity := range entities {
		if merged, target := o.findEntity(entity), o.findEntity(entities[0]); merged != target {
			o.mergedInto[merged] = target
		}
		for _, granted := range o.grants {
			granted.isPermanent = granted.isPermanent || o.findEntity(granted.entity) == o.findEntity(entity)
		}
	}
}

func (o *disclosureOracle) isMerged(entity string) bool {
	for merged := range o.mergedInto {
		if o.findEntity(merged) == o.findEntity(entity) {
			return true
		}
	}
	return false
}

func (o *disclosureOracle) addGrant(entity, clinic, step string, isPermanent bool) {
	o.grants = append(o.grants, &grant{entity: entity, clinic: clinic, step: step, isPermanent: isPermanent || o.isMerged(entity)})
}

func (o *disclosureOracle) endGrants(entity, clinic, step string, seenSteps []string) {
	for _, granted := range o.grants {
		if granted.entity == entity && granted.clinic == clinic && slices.Contains(seenSteps, granted.step) {
			granted.endingSteps = append(granted.endingSteps, step)
		}
	}
}

func (o *disclosureOracle) addKey(table, key string, entities ...string) {
	o.entitiesByKey[[2]string{table, key}] = append(o.entitiesByKey[[2]string{table, key}], entities...)
}

func (o *disclosureOracle) addKeyUpdate(row, moved shownRow) {
	before, after := row.listLineage()[0], moved.listLineage()[0]
	o.movedKeys[before], o.movedKeys[after] = append(o.movedKeys[before], after), append(o.movedKeys[after], before)
}

// moveAllergies records the key updates by which children, a result of listChildren, follow their patient to newKey.
func (o *disclosureOracle) moveAllergies(children []shownRow, newKey string) {
	for _, child := range children {
		if child.table == "allergies" {
			o.addKeyUpdate(child, shownRow{table: child.table, id: child.id, parent: newKey})
		}
	}
}

// listLinkedKeys returns the keys that a chain of key updates links to key, without key itself.
func (o *disclosureOracle) listLinkedKeys(key [2]string) [][2]string {
	keys := [][2]string{key}
	for index := 0; index < len(keys); index++ {
		for _, linked := range o.movedKeys[keys[index]] {
			if !slices.Contains(keys, linked) {
				keys = append(keys, linked)
			}
		}
	}
	return keys[1:]
}

// listEntitiesOfKey is entitiesByKey with the concurrent inserts that key updates have moved to key.
func (o *disclosureOracle) listEntitiesOfKey(key [2]string) (entities []string) {
	for _, other := range append(o.listLinkedKeys(key), key) {
		entities = append(entities, o.entitiesByKey[other]...)
	}
	return entities
}

func (o *disclosureOracle) addNewParent(children []shownRow, parent shownRow) {
	for _, child := range children {
		o.newParents[child.listLineage()[0]] = append(o.newParents[child.listLineage()[0]], parent)
	}
}

// listEntities returns the results of findEntity to which the values of row belong.
func (o *disclosureOracle) listEntities(row shownRow) []string {
	entities, isVisited := []string{o.findEntity(row.entity)}, map[[2]string]bool{}
	for keys := row.listLineage(); len(keys) > 0; keys = keys[1:] {
		if key := keys[0]; !isVisited[key] {
			isVisited[key], keys = true, append(keys, o.movedKeys[key]...)
			for _, parent := range o.newParents[key] {
				entities, keys = append(entities, o.findEntity(parent.entity)), append(keys, parent.listLineage()...)
			}
		}
	}
	return entities
}

func (o *disclosureOracle) mayHold(clinic, text string) bool {
	written := o.values[text]
	entities := o.listEntities(written.row)
	for _, entity := range written.seenEntities {
		if slices.Contains(o.remainingEntities, entity) {
			entities = append(entities, o.findEntity(entity))
		}
	}
	return written.authorClinic == clinic || slices.ContainsFunc(o.grants, func(granted *grant) bool {
		return granted.clinic == clinic && slices.Contains(entities, o.findEntity(granted.entity)) &&
			(granted.isPermanent || !slices.ContainsFunc(granted.endingSteps, func(step string) bool { return slices.Contains(written.seenSteps, step) }))
	})
}

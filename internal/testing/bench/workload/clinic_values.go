package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

var (
	commonWords = strings.Fields(`the patient and with no of to was for on is in has at reports denies today since
		pain mild moderate severe left right both daily weekly morning night dose tablets review stable better worse
		cough fever chills rash itch wound swelling chest abdomen throat ear eye knee hip spine wrist foot pressure pulse
		sugar weight appetite sleep mood breathing walking dizziness nausea vomiting bleeding infection diabetes asthma
		malaria anaemia arthritis pregnancy advised started stopped increased reduced continue refer return examined
		normal raised low clear tender dry healed mother father carer village transport fasting sample result pending
		"as-needed" didn't can't 38.5°C ½ µg 50% follow-up, however, <5 a\b`)
	nameSyllables = strings.Fields("a ba bé chi da de fu ga go ha i ja ka ko la li lø ma mu na ndi ñe o pa ra ri sa shi ta tu u va wa ya zu")
	enumerations  = map[string][]string{
		"state":   {"open", "closed", "planned", "on hold", "withdrawn"},
		"urgency": {"routine", "soon", "urgent", "emergency"},
		"unit":    {"mmol/L", "µmol/L", "g/dL", "mmHg", "kg", "cm", "°C", "%", "/min"},
	}
)

const (
	rareWordCount = 6000
	// Ordinary start dates are in 2019 and 2020 and end dates in 2025 and 2026, so only the two dates
	// below, written on different nodes, break a CHECK.
	lateStartDate = "2024-03-01"
	earlyEndDate  = "2022-09-01"
)

// DrawSkewed returns an index below count, with probability roughly proportional to (index+1)^-exponent.
// exponent must not be 1.
func DrawSkewed(random *rand.Rand, count int, exponent float64) int {
	power := 1 - exponent
	rank := math.Pow(1+random.Float64()*(math.Pow(float64(count+1), power)-1), 1/power)
	return min(int(rank)-1, count-1)
}

// valueSource draws column values.
type valueSource struct {
	random *rand.Rand
	words  []string
}

func buildVocabulary(random *rand.Rand) []string {
	words := append([]string(nil), commonWords...)
	for range rareWordCount {
		var word string
		for range 2 + random.IntN(3) {
			word += nameSyllables[random.IntN(len(nameSyllables))]
		}
		words = append(words, word)
	}
	return words
}

func (s valueSource) drawText(minimumWordCount, maximumWordCount int) string {
	var text strings.Builder
	for index := range minimumWordCount + s.random.IntN(maximumWordCount-minimumWordCount+1) {
		if index > 0 {
			text.WriteByte(' ')
		}
		text.WriteString(s.words[DrawSkewed(s.random, len(s.words), 1.05)])
	}
	return text.String()
}

func (s valueSource) drawName() string {
	letters := []rune(s.words[len(commonWords)+s.random.IntN(rareWordCount)])
	return strings.ToUpper(string(letters[:1])) + string(letters[1:])
}

func (s valueSource) drawDate(firstYear, yearCount int) string {
	return time.Date(firstYear, 1, 1+s.random.IntN(365*yearCount), 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}

// drawValue returns a value for a column of any kind but a key, a reference or KindUnique.
func (s valueSource) drawValue(kind string) string {
	random := s.random
	switch kind {
	case "label":
		return s.drawText(1, 4)
	case KindText:
		return s.drawText(4, 16)
	case "paragraph":
		return s.drawText(10, 40) + ".\n" + s.drawText(5, 30) + "."
	case kindOptional:
		if random.IntN(10) < 6 {
			return ""
		}
		return s.drawText(2, 14)
	case "name":
		return s.drawName() + " " + s.drawName()
	case "address":
		return fmt.Sprintf("%d %s Street, %s", 1+random.IntN(300), s.drawName(), s.drawName())
	case "phone":
		return fmt.Sprintf("+255 7%08d", random.IntN(100_000_000))
	case "date":
		return s.drawDate(2019, 8)
	case kindStart:
		return s.drawDate(2019, 2)
	case kindEnd:
		return s.drawDate(2025, 2)
	case "timestamp":
		return fmt.Sprintf("%s %02d:%02d:%02d", s.drawDate(2021, 6), 7+random.IntN(12), random.IntN(60), random.IntN(60))
	case kindCount:
		return strconv.Itoa(1 + random.IntN(200))
	case "integer":
		return strconv.Itoa(random.IntN(1_000_000))
	case "real":
		return strconv.FormatFloat(float64(1+random.IntN(5000))/10, 'f', -1, 64)
	case "money":
		return fmt.Sprintf("%d.%02d", random.IntN(900), random.IntN(100))
	}
	choices := enumerations[kind]
	return choices[DrawSkewed(random, len(choices), 0.9)]
}

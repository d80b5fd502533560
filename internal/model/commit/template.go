package commit

// A template is a byte string in which the digits of each field are zeros. A field is a run of digits
// in a short, largely numeric string such as a date, a telephone number or a DECIMAL. Each field has its
// own integer series, and a column has few distinct templates. Any other string is its own template,
// so the dictionary of templates also holds a column's repeated values.
type template struct {
	data           []byte
	fields         [fieldCount]digitField
	usedFieldCount int
}

type digitField struct{ start, end uint8 }

const (
	maxNumericLength = 48
	maxFieldDigits   = 18 // any number of 18 digits fits int64
	// A numeric string has a digit in at least every minDigitSpacing bytes, on average.
	minDigitSpacing = 3
)

// findDigitFields returns the fields of data in storage. The result is equal for a string and its template.
func findDigitFields(storage *[fieldCount]digitField, data []byte) []digitField {
	if len(data) > maxNumericLength {
		return nil
	}
	fields, digitCount := storage[:0], 0
	for end := 0; end < len(data); {
		start := end
		for end < len(data) && data[end]-'0' <= 9 && end-start < maxFieldDigits {
			end++
		}
		switch {
		case end == start:
			end++
		case len(fields) == fieldCount:
			return nil
		default:
			fields = append(fields, digitField{uint8(start), uint8(end)})
			digitCount += end - start
		}
	}
	if digitCount*minDigitSpacing < len(data) {
		return nil
	}
	return fields
}

// extractNumber returns the number in the field, and replaces its digits in data by zeros.
func (f digitField) extractNumber(data []byte) (number int64) {
	digits := data[f.start:f.end]
	for index, digit := range digits {
		number, digits[index] = number*10+int64(digit-'0'), '0'
	}
	return number
}

// insertNumber writes the low digits of number into the field.
func (f digitField) insertNumber(data []byte, number uint64) {
	digits := data[f.start:f.end]
	for index := len(digits) - 1; index >= 0; index-- {
		number, digits[index] = number/10, '0'+byte(number%10)
	}
}

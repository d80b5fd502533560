package e2e

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// encodeImage returns an incompressible PNG whose first pixel has the red component red.
func encodeImage(t *testing.T, side int, red uint8) []byte {
	pixels := image.NewNRGBA(image.Rect(0, 0, side, side))
	_, _ = rand.Read(pixels.Pix)
	pixels.Set(0, 0, color.NRGBA{R: red, A: 255})
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, pixels))
	return encoded.Bytes()
}

func (n testNode) setVisitNote(id int, content []byte) {
	n.t.Helper()
	_, err := n.openSQL("main").Exec("UPDATE visits SET note = ? WHERE id = ?", content, id)
	require.NoError(n.t, err)
}

func (b browser) openVisit(id int) {
	b.t.Helper()
	b.runActions(chromedp.Evaluate[chromedp.Void](fmt.Sprintf("location.hash = '#/row?table=visits&row_key=[%d]'", id)))
	b.requireText("h1", fmt.Sprint("visits #", id))
}

// requireImages waits until the first pixels of the images in selector have the red components expected, in any order.
func (b browser) requireImages(selector string, expected ...int) {
	b.t.Helper()
	pollPage[bool](b, `(selector, expected) => {
		[...document.querySelectorAll(selector + ' .stored-content')].find((element) => !element.querySelector('canvas'))?.scrollIntoView();
		const actual = [...document.querySelectorAll(selector + ' canvas')].map((canvas) => canvas.getContext('2d').getImageData(0, 0, 1, 1).data[0]);
		if (actual.sort().join() === expected.sort().join()) return true;
		throw new Error('the images in ' + selector + ' are ' + actual + ' in the page: ' + document.body.innerText.slice(0, 2000));
	}`, selector, expected)
}

const currentValuesSelector = ".row-layout > :last-child"

func TestConsoleShowsImagesInRowsAndConflicts(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"full": nil, "scoped": {"--scope", "east"}} {
		t.Run(name, func(t *testing.T) {
			c, east, west := newValueCluster(t)
			west.stop()
			first := encodeImage(t, 100, 10)
			east.setVisitNote(10, first)
			east.setVisitNote(20, encodeImage(t, 20, 20)) // too small to be lazy
			laptop := c.joinWithFlags("laptop", east, flags...)
			east.stop()

			b := laptop.start().openConsoleAsRoot()
			b.openTable("visits")
			b.requireText("main tr", "10", "lazy, not loaded")
			b.openVisit(20)
			b.requireImages(currentValuesSelector, 20)
			b.openVisit(10)
			b.requireText(currentValuesSelector, "File of 40.", "Row [10] of table visits", "is not available")

			laptop.setVisitNote(10, encodeImage(t, 100, 30))
			b.requireText(".sidebar", "1 large value saved only here")
			laptop.stop()
			east.start().setVisitNote(10, encodeImage(t, 100, 40))
			east.stop()
			laptop.start(east.startServer()).runCommand("sync", east.SyncAddress)
			b = laptop.openConsoleAsRoot()
			b.requireImages(".sides", 30, 40)
			b.saveScreenshot("conflict")

			b = east.openConsoleAsRoot()
			b.openVisit(10)
			b.requireImages(currentValuesSelector, 40)
			pollPage[bool](b, "() => { document.querySelector('.timeline-entry del').scrollIntoView(); return true; }")
			b.clickElement(".timeline-entry del button", "Show")
			b.requireImages(".timeline-entry", 10)
			b.saveScreenshot("row")
		})
	}
}

func TestConsoleRunsNoStoredContent(t *testing.T) {
	_, east, _ := newValueCluster(t)
	const script = `<script>top.hasRun = true</script><img src="/absent" onerror="top.hasRun = true"/>`
	padding := strings.Repeat(" ", 20_000)
	contents := map[int]string{
		10: `<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9" onload="top.hasRun = true">` + script + padding + "</svg>",
		20: "<!DOCTYPE html>" + script + padding,
		30: "GIF89a" + script + padding,
	}
	b := east.openConsoleAsRoot()
	for id, content := range contents {
		east.setVisitNote(id, []byte(content))
		b.openVisit(id)
		b.requireText(currentValuesSelector, "Download")
		b.requireCount("main :is(canvas, img, iframe, object, embed, script, .stored-content svg)", 0)
		if id == 10 {
			require.Equal(t, content, b.downloadFile("Download", "value.bin"))
		}
	}
	_, err := east.openSQL("main").Exec("CREATE TABLE letters (id INT PRIMARY KEY, body LONGTEXT COMMENT 'mesh:merge=lazy')")
	require.NoError(t, err)
	_, err = east.openSQL("main").Exec("INSERT INTO letters VALUES (1, ?)", contents[20])
	require.NoError(t, err)
	b.runActions(chromedp.Evaluate[chromedp.Void]("location.hash = '#/row?table=letters&row_key=[1]'"))
	b.requireText("h1", "letters #1")
	b.clickElement(currentValuesSelector+" button", "Show")
	b.requireText(currentValuesSelector, script)
	require.False(t, pollPage[bool](b, "() => 'hasRun' in window"))

	getValue := func(rowKey, hash string) (*http.Response, string) {
		query := url.Values{"table": {"visits"}, "row_key": {rowKey}}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, east.GetURL()+"/api/v1/values/"+hash+"?"+query.Encode(), nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+east.GetToken())
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response, string(body)
	}
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte(contents[10])))
	response, body := getValue("[10]", hash)
	require.Equal(t, contents[10], body)
	for name, expected := range map[string]string{
		"Content-Type": "application/octet-stream", "Content-Disposition": "attachment",
		"X-Content-Type-Options": "nosniff", "Content-Security-Policy": "default-src 'none'; sandbox",
	} {
		require.Equal(t, expected, response.Header.Get(name))
	}
	response, _ = getValue("[20]", hash)
	require.Equal(t, http.StatusNotFound, response.StatusCode)
	response, _ = getValue("[10]", hash[2:])
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
}

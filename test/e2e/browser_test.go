package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	devtools "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/test/harness"
)

// browserStepTimeout ends a wait for a page state that never comes. No result depends on it.
const browserStepTimeout = time.Minute

// The viewport of a small laptop.
const viewportWidth, viewportHeight = 1280, 720

// browser is a headless Chromium tab on a node's console. It acts through mouse and key events, and its methods
// fail the test on an error. An uncaught exception or a Content-Security-Policy violation fails it too.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// openConsole returns a tab that shows the login page of a running node.
func (n testNode) openConsole() browser {
	// chromedp adds --no-sandbox only as root, where Chromium needs it.
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(harness.RequireProgram(n.t, "chromium")), chromedp.DisableGPU, chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("lang", "en-US"))
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocator)
	b := browser{n.t, ctx}
	messages := chromedp.Console(ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		for message, err := range messages {
			// The browser logs each 4xx response, which the tests cause on purpose.
			if err == nil && message.Source != "network" {
				assert.NotContains(n.t, []chromedp.ConsoleType{chromedp.ConsoleException, "error"}, message.Type, message.Text)
			}
		}
	})
	n.t.Cleanup(func() {
		closeTab()
		stopBrowser()
		reader.Wait()
	})
	b.runActions(chromedp.EmulateViewport(viewportWidth, viewportHeight), chromedp.Navigate(n.GetURL()))
	return b
}

// openConsoleAsRoot returns a tab that shows the conflicts of a running node.
func (n testNode) openConsoleAsRoot() browser {
	b := n.openConsole()
	b.logIn("root", n.GetToken())
	b.requireText("h1", "Conflicts")
	return b
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func (b browser) waitUntil(check func() error) error {
	ctx, cancel := context.WithTimeout(b.t.Context(), browserStepTimeout)
	defer cancel()
	return cluster.WaitUntil(ctx, check)
}

// pollPage calls a JavaScript function, which can be asynchronous, until it returns without throwing.
func pollPage[Result any](b browser, function string, arguments ...any) (result Result) {
	b.t.Helper()
	encoded, err := json.Marshal(append([]any{}, arguments...))
	require.NoError(b.t, err)
	err = b.waitUntil(func() (err error) {
		result, err = chromedp.Run(b.ctx, chromedp.Evaluate[Result](fmt.Sprintf("(%s)(...%s)", function, encoded), chromedp.EvalAwaitPromise))
		return err
	})
	if err != nil {
		b.saveScreenshot("failure")
	}
	require.NoError(b.t, err)
	return result
}

// requireText waits until the view has loaded and an element that matches selector contains every expected
// text. Each run of white space counts as one space.
func (b browser) requireText(selector string, expected ...string) {
	b.t.Helper()
	pollPage[bool](b, `(selector, expected) => {
		const texts = [...document.querySelectorAll(selector)].map((element) => element.innerText.replace(/\s+/g, ' '));
		if (!document.querySelector('[aria-busy=true]') && texts.some((text) => (expected ?? []).every((part) => text.includes(part)))) return true;
		throw new Error('no ' + selector + ' contains ' + JSON.stringify(expected) + ' in the page: ' + document.body.innerText.replace(/\s+/g, ' '));
	}`, selector, expected)
}

// requireCount waits until exactly expectedCount elements match selector.
func (b browser) requireCount(selector string, expectedCount int) {
	b.t.Helper()
	pollPage[bool](b, `(selector, expectedCount) => {
		const count = document.querySelectorAll(selector).length;
		if (!document.querySelector('[aria-busy=true]') && count === expectedCount) return true;
		throw new Error(count + ' elements match ' + selector + ', expected ' + expectedCount);
	}`, selector, expectedCount)
}

// clickElement clicks the first enabled element that matches selector and whose text starts with label, once
// nothing covers it. Text that loads late can move the element before the mouse event arrives. Such a click is
// cancelled, and repeated.
func (b browser) clickElement(selector, label string) {
	b.t.Helper()
	require.NoError(b.t, b.waitUntil(func() error {
		if b.dispatchClick(selector, label); pollPage[bool](b, "() => Boolean(window.pendingClick)") {
			return fmt.Errorf("the click missed %s with the label %s", selector, label)
		}
		return nil
	}))
}

// dispatchClick leaves window.pendingClick set unless the click reaches the element.
func (b browser) dispatchClick(selector, label string) {
	b.t.Helper()
	point := pollPage[[2]float64](b, `(selector, label) => {
		const target = [...document.querySelectorAll(selector)].find((element) => !element.disabled && element.innerText.startsWith(label));
		if (!target) throw new Error('no enabled ' + selector + ' has the label ' + label + ' in the page: ' + document.body.innerText.replace(/\s+/g, ' '));
		target.scrollIntoView({block: 'center'});
		const {x, y, width, height} = target.getClientRects()[0], point = [x + width / 2, y + height / 2];
		if (!target.contains(document.elementFromPoint(...point))) throw new Error(selector + ' ' + label + ' is covered');
		window.pendingClick?.abort();
		window.pendingClick = new AbortController();
		addEventListener('click', (event) => {
			if (target.contains(event.target)) return void delete window.pendingClick;
			event.preventDefault();
			event.stopPropagation();
		}, {capture: true, once: true, signal: window.pendingClick.signal});
		return point;
	}`, selector, label)
	b.runActions(chromedp.MouseClickXY(point[0], point[1]))
}

// openSection clicks a link of the navigation bar, and waits for its view.
func (b browser) openSection(title string) {
	b.t.Helper()
	b.clickElement(".sidebar nav a", title)
	b.requireText("h1", title)
}

// openTable shows the first page of a table of main.
func (b browser) openTable(name string) {
	b.t.Helper()
	b.openSection("Tables")
	b.clickElement("td a", name)
	b.requireText("h1", name)
}

// confirmDialog waits for a preview that contains every expected text, and for the confirmed action to succeed.
func (b browser) confirmDialog(expected ...string) {
	b.t.Helper()
	b.requireText("dialog", expected...)
	b.clickElement("dialog [type=submit]", "")
	b.requireCount("dialog", 0)
}

// typeText replaces the text of the control with the given name. A newline is the Enter key, which a form ignores
// while its submit button is disabled, as it is until a preview has loaded.
func (b browser) typeText(name, text string) {
	b.t.Helper()
	pollPage[bool](b, `(name, text) => {
		const control = document.querySelector('main:not([aria-busy=true]) [name=' + name + '], dialog [name=' + name + ']');
		if (text.includes('\n') && control.form?.querySelector('[type=submit]:disabled')) throw new Error('the form of ' + name + ' cannot be submitted');
		control.focus();
		control.value = '';
		return true;
	}`, name, text)
	b.runActions(chromedp.KeyEvent(text))
}

// selectOption sets the select element with the given name. Its popup is outside the page, so no event reaches it.
func (b browser) selectOption(name, value string) {
	b.t.Helper()
	pollPage[bool](b, `(name, value) => {
		const control = document.querySelector('main:not([aria-busy=true]) select[name=' + name + '], dialog select[name=' + name + ']');
		[...control.options].find((option) => option.value === value).selected = true;
		return control.dispatchEvent(new Event('change', {bubbles: true}));
	}`, name, value)
}

// downloadFile clicks a button, and returns the content of the file that it saves.
func (b browser) downloadFile(label, fileName string) string {
	b.t.Helper()
	directory := b.t.TempDir()
	_, err := chromedp.CallBrowser(b.ctx, devtools.SetDownloadBehavior,
		devtools.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: directory})
	require.NoError(b.t, err)
	b.clickElement("button", label)
	var content []byte
	require.NoError(b.t, b.waitUntil(func() (err error) {
		// Chromium creates fileName empty, and then renames the complete file to it.
		if content, err = os.ReadFile(filepath.Join(directory, fileName)); err == nil && len(content) == 0 {
			return fmt.Errorf("%s is empty", fileName)
		}
		return err
	}))
	return string(content)
}

func (b browser) logIn(account, password string) {
	b.t.Helper()
	b.typeText("account", account)
	b.typeText("password", password+"\n")
}

// saveScreenshot writes NAME.png to the test's artifact directory, which `go test -artifacts` keeps.
func (b browser) saveScreenshot(name string) {
	b.t.Helper()
	image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), image, 0o600))
}

package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

const viewportWidth, viewportHeight, phoneWidth = 1280, 800, 375

// browserPage is a tab of headless Chromium. Its Must methods fail the test.
type browserPage struct {
	*rod.Page
	t *testing.T
}

// openBrowser returns an empty tab that can reach only the loopback interface.
func openBrowser(t *testing.T) browserPage {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage", "--no-first-run", "--no-proxy-server",
		"--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--remote-debugging-port=0", "--user-data-dir=" + t.TempDir(),
	}
	if os.Geteuid() == 0 {
		// Chromium's sandbox refuses to start as root.
		arguments = append(arguments, "--no-sandbox")
	}
	address := startServer(t, `DevTools listening on (\S+)`, harness.FindProgram(t, "chromium"), arguments...)
	browser := rod.New().ControlURL(address).Context(t.Context()).Timeout(3 * harness.Timeout).WithPanic(func(cause any) { t.Fatal(cause) })
	return preparePage(t, browser.MustConnect().MustPage())
}

// openWindow shows address in a window of its own, which stays visible beside the others.
func (p browserPage) openWindow(address string) browserPage {
	page, err := p.Browser().Page(proto.TargetCreateTarget{NewWindow: true})
	require.NoError(p.t, err)
	opened := preparePage(p.t, page)
	opened.MustNavigate(address)
	return opened
}

func preparePage(t *testing.T, page *rod.Page) browserPage {
	page.MustSetViewport(viewportWidth, viewportHeight, 1, false)
	page.MustEvalOnNewDocument(`window.pageErrors = [];
		for (const type of ["error", "unhandledrejection", "securitypolicyviolation"]) {
			addEventListener(type, (event) => pageErrors.push(String(event.message ?? event.reason ?? event.violatedDirective)));
		}`)
	return browserPage{page, t}
}

// waitForText waits until the visible text of the element at selector matches pattern.
func (p browserPage) waitForText(selector, pattern string) {
	p.t.Helper()
	waitForAssertions(p.t, func(t *assert.CollectT) {
		result, err := p.Eval(`(selector) => {
			const element = document.querySelector(selector);
			return element?.checkVisibility() ? element.innerText : "";
		}`, selector)
		require.NoError(t, err)
		require.Regexp(t, pattern, result.Value.Str())
	})
}

func (p browserPage) waitForCount(selector string, expected int) {
	p.t.Helper()
	waitForAssertions(p.t, func(t *assert.CollectT) {
		result, err := p.Eval(`(selector) => document.querySelectorAll(selector).length`, selector)
		require.NoError(t, err)
		require.Equal(t, expected, result.Value.Int(), selector)
	})
}

func (p browserPage) searchChain(text string) {
	p.MustElement("#search input").MustSelectAllText().MustInput(text)
	p.MustElement("#search button").MustClick()
}

// checkRendering requires that the page has had no script error or policy violation
// and fits its window. It saves a screenshot, which "go test -artifacts" keeps.
func (p browserPage) checkRendering(screenshotName string) {
	p.t.Helper()
	p.MustScreenshotFullPage(filepath.Join(p.t.ArtifactDir(), screenshotName+".png"))
	require.Empty(p.t, p.MustEval(`() => pageErrors.join("\n")`).Str())
	require.Zero(p.t, p.MustEval(`() => document.documentElement.scrollWidth - document.documentElement.clientWidth`).Int(), "horizontal overflow")
}

// checkPhoneRendering is checkRendering at a phone's width. It also requires that the element at
// selector is on the first screen, and that no table of a chain needs horizontal scrolling.
func (p browserPage) checkPhoneRendering(screenshotName, selector string) {
	p.t.Helper()
	p.MustSetViewport(phoneWidth, viewportHeight, 1, false)
	defer p.MustSetViewport(viewportWidth, viewportHeight, 1, false)
	p.checkRendering(screenshotName + "-phone")
	require.Less(p.t, p.MustEval(`(selector) => document.querySelector(selector).getBoundingClientRect().bottom + scrollY`, selector).Int(), viewportHeight)
	require.True(p.t, p.MustEval(`() => [...document.querySelectorAll("#chain .scroll")].every((element) => element.scrollWidth <= element.clientWidth)`).Bool())
}

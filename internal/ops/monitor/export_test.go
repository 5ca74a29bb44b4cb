package monitor

// RenderPage lets the browser tests show statuses that no real cluster reports.
var RenderPage = renderPage

// Keeps a page current by changing only what differs, so that scrolling, focus, selection and typing stay as they are.
// A page that is not live says how old it is.
const everyMs = 5000, patienceMs = 30000;
let updated = new Date();

// patch makes an element match a fresh one. Children that have an id are matched by it, and the rest in order.
function patch(old, fresh) {
  if (old.nodeType !== Node.ELEMENT_NODE) {
    if (old.nodeValue !== fresh.nodeValue) old.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);

  const keyOf = node => node.id || node.nodeName;
  const spare = Map.groupBy(old.childNodes, keyOf);
  const children = [...fresh.childNodes].map(child => {
    const kept = spare.get(keyOf(child))?.shift();
    if (kept) patch(kept, child);
    return kept ?? child;
  });
  for (const nodes of spare.values()) nodes.forEach(node => node.remove());
  let next = old.firstChild;
  for (const child of children) {
    if (child === next) next = next.nextSibling;
    else old.insertBefore(child, next);
  }
}

async function refresh() {
  const answer = await fetch(location.href, { redirect: "manual", signal: AbortSignal.timeout(patienceMs) });
  if (answer.type === "opaqueredirect") return location.reload(); // The session has ended.
  const fresh = new DOMParser().parseFromString(await answer.text(), "text/html");
  if (answer.status >= 500 && !document.getElementById("problem")) return markStale([...fresh.getElementById("problem").children].map(line => line.textContent).join("\n"));
  const focused = document.activeElement;
  patch(document.body, fresh.body);
  focused.focus({ preventScroll: true }); // A row loses the focus when it moves.
  document.title = fresh.title;
  updated = new Date();
}

// markStale keeps what the reader was looking at, but lets nobody take it for the present.
function markStale(why) {
  const banner = document.getElementById("stale");
  banner.textContent = `Not updated since ${updated.toLocaleTimeString()}.\n${why}`;
  banner.hidden = false;
}

// showAge goes by this machine's clock alone, which need not agree with the console's.
function showAge() {
  const minutes = Math.floor((Date.now() - updated) / 60000), age = document.querySelector("#age span");
  const [count, unit] = minutes < 120 ? [minutes, "minute"] : [Math.floor(minutes / 60), "hour"];
  if (age && minutes > 0) age.textContent = `, ${new Intl.RelativeTimeFormat("en").format(-count, unit)}`;
}
setInterval(showAge, 1000);

// checkStillSo takes a page that is not live away once its reader has logged out, or its job is deleted.
async function checkStillSo() {
  const answer = await fetch(`/still-so?job=${document.body.dataset.job}`, { redirect: "manual", signal: AbortSignal.timeout(patienceMs) });
  if (answer.type === "opaqueredirect" || answer.status === 404) await refresh();
}

for (;;) {
  await new Promise(resume => setTimeout(resume, everyMs));
  if (document.hidden) await new Promise(resume => document.addEventListener("visibilitychange", resume, { once: true }));
  if (document.body.hasAttribute("data-live")) await refresh().catch(() => markStale("The console does not answer."));
  else await checkStillSo().catch(() => {}); // The page says how old it is.
}

// The console's entry point. It signs in, and then starts the three parts of the page:
//
// - `question` is where a question is written and asked;
// - `answer` shows what became of it;
// - `library` lists the recipes, the saved and standing questions, and the earlier answers.
//
// What follows the `#` of a link, such as a token or an answer's ID, stays in the browser: no server sees it.

import { drawMap, learnMembers } from "./answer/map.js";
import { answerId, get, token, TOKEN_REFUSED } from "./api.js";
import { byId, element, emit, on } from "./dom.js";
import { LOCAL_ZONE, zone } from "./format.js";
import { watchHealth } from "./health.js";
import { announceSignOut, beginSession, followSignOuts, forgetAll } from "./kept.js";
import { firstRecipe, loadCookbook } from "./library/cookbook.js";
import { startSaving } from "./library/saved.js";
import { startLibrary } from "./library/sidebar.js";
import { startWatching } from "./library/standing.js";
import { answerLink, fragment } from "./navigation.js";
import { followLocation, startAsking } from "./question/asking.js";
import { startForm } from "./question/form.js";
import { startLists } from "./question/lists.js";
import { learnSchema } from "./question/sql.js";
import { startTimePicker } from "./question/time-picker.js";

async function enter() {
  if (token.get()) {
    beginSession();
    token.claimTab();
  }
  try {
    const [{ members }, schema] = await Promise.all([get("/v1/members"), get("/v1/tables"), loadCookbook()]);
    learnMembers(members);
    learnSchema(schema);
  } catch (error) {
    byId("sign-in-error").textContent = token.get() ? whyNotSignedIn(error) : "";
    byId("other-site").hidden = !fragment().has("answer");
    if (error.details?.code === "unauthorized") token.discard();
    byId("sign-in").hidden = false;
    byId("token").focus();
    return;
  }
  if (!byId("work").hidden) return;
  byId("sign-in").hidden = true;
  ["work", "health-button", "open", "sign-out"].forEach((id) => (byId(id).hidden = false));
  on("unauthorized", offerSignIn);
  startForm(firstRecipe());
  startAsking();
  startTimePicker();
  startLists();
  startSaving();
  startWatching();
  startLibrary();
  offerZones();
  watchHealth();
  drawMap();
  followLocation();
}

/** The work stays in view, so that a draft can be copied before another token erases it. */
function offerSignIn() {
  if (!byId("sign-in").hidden) return;
  byId("sign-in-error").textContent = `${TOKEN_REFUSED}. Signing in with another empties this tab.`;
  byId("token").value = "";
  byId("sign-in").hidden = false;
  byId("sign-in").scrollIntoView({ block: "nearest" });
}

/** @param {Error & {details?: {code: string}}} error */
function whyNotSignedIn(error) {
  return error.details?.code === "unauthorized" ? "That is not one of this site's tokens." : error.message;
}

function offerZones() {
  const choice = byId("zone");
  choice.append(...["UTC", LOCAL_ZONE].map((name) => element("option", { value: name }, `Times in ${name}`)));
  choice.value = zone.get();
  choice.hidden = LOCAL_ZONE === "UTC";
  choice.onchange = () => {
    zone.set(choice.value);
    emit("appearance");
  };
}

function applyTheme() {
  document.documentElement.style.colorScheme = localStorage.getItem("theme") ?? "";
  emit("appearance");
}

const prefersDark = matchMedia("(prefers-color-scheme: dark)");
prefersDark.onchange = applyTheme;
byId("theme").onclick = () => {
  const present = localStorage.getItem("theme") ?? (prefersDark.matches ? "dark" : "light");
  localStorage.setItem("theme", present === "dark" ? "light" : "dark");
  applyTheme();
};
byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  // Quotes and spaces come along when a token is pasted from a message.
  token.set(byId("token").value.replace(/[^!-~]|["']/g, ""), byId("remember").checked);
  if (byId("work").hidden) enter();
  else leave();
};

/** Loading the page afresh erases the work, even what a call that was under way has kept meanwhile. */
function leave() {
  document.body.hidden = true;
  history.replaceState(null, "", "/");
  location.reload();
}

followSignOuts(leave);
if (token.isSuperseded()) forgetAll();
addEventListener("storage", () => token.isSuperseded() && leave());
byId("sign-out").onclick = () => {
  token.forget();
  announceSignOut();
  leave();
};
// The browser may bring a page back just as it was left, after its analyst has signed out.
addEventListener("pagehide", () => (document.body.hidden = true));
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
byId("open").onsubmit = (event) => {
  event.preventDefault();
  location.assign(answerLink(answerId(byId("open-id").value)));
  byId("open").reset();
};

// Following a link within an open tab changes only the fragment, and loads nothing.
addEventListener("hashchange", () => fragment().has("token") && location.reload());
if (fragment().has("token")) {
  const rest = fragment();
  token.set(rest.get("token"), false);
  rest.delete("token");
  history.replaceState(null, "", rest.size ? `#${rest}` : "/");
}
applyTheme();
enter();

// Signs in, and follows links. `#token=…` and `#answer=…` stay in the browser: no server sees them.

import { fetchAnswer, get, token } from "./api.js";
import { byId, element } from "./dom.js";
import { cancel, startEditor } from "./editor.js";
import { watchHealth } from "./health.js";
import { drawMap, learnMembers } from "./map.js";
import { showAnswer, showVerdict } from "./outcome.js";

const fragment = () => new URLSearchParams(location.hash.slice(1));

async function enter() {
  try {
    learnMembers((await get("/v1/members")).members);
  } catch (error) {
    byId("sign-in-error").textContent = token.get() ? error.message : "";
    token.forget();
    byId("sign-in").hidden = false;
    byId("token").focus();
    return;
  }
  byId("sign-in").hidden = true;
  ["work", "health-button", "open", "sign-out"].forEach((id) => (byId(id).hidden = false));
  drawMap();
  watchHealth();
  await startEditor();
  window.onhashchange = followLink;
  followLink();
}

function followLink() {
  if (fragment().has("answer")) open(fragment().get("answer"));
}

async function open(idOrLink) {
  cancel();
  showVerdict("", "Fetching …");
  try {
    const answer = await fetchAnswer(idOrLink);
    byId("sql").value = answer.sql;
    showAnswer(answer);
    history.replaceState(null, "", `#answer=${answer.id}`);
  } catch (error) {
    showVerdict("failed", "No answer", element("p", {}, error.message));
  }
}

function applyTheme() {
  document.documentElement.style.colorScheme = localStorage.getItem("theme") ?? "";
}

byId("theme").onclick = () => {
  const usual = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  localStorage.setItem("theme", (localStorage.getItem("theme") ?? usual) === "dark" ? "light" : "dark");
  applyTheme();
};
byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  token.set(byId("token").value.trim(), byId("remember").checked);
  enter();
};
byId("sign-out").onclick = () => {
  token.forget();
  location.replace("/");
};
byId("open").onsubmit = (event) => {
  event.preventDefault();
  open(byId("open-id").value);
};

if (fragment().has("token")) {
  const rest = fragment();
  token.set(rest.get("token"), false);
  rest.delete("token");
  history.replaceState(null, "", rest.size ? `#${rest}` : "/");
}
applyTheme();
enter();

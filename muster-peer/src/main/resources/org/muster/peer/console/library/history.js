// The answers that this site's analysts have had, from any client. The peer keeps the list.

import { get } from "../api.js";
import { element } from "../dom.js";
import { count, plural, time } from "../format.js";
import { answerLink } from "../navigation.js";
import { item } from "./item.js";

export async function historyItems(search) {
  const { answers } = await get(`/v1/answers?${new URLSearchParams({ limit: 100, contains: search })}`);
  return answers.map(({ id, sql, analyst, answered_at, rows, covered, members, scope }) => {
    const coverage = element(
      "span",
      { className: covered < members ? "incomplete" : "" },
      `${count(covered)} of ${count(members)} sites`,
    );
    return item(
      { href: answerLink(id), title: sql },
      element("code", { className: "excerpt" }, sql),
      element("span", {}, `${plural(rows, "row")} · `, coverage),
      scope && `Only the ${scope}`,
      `${time(answered_at)} · ${analyst}`,
    );
  });
}

package org.muster.core.query;

import com.google.common.base.Ascii;
import com.google.protobuf.UnknownFieldSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the entries of a list of missing sites, and says how clients see them. */
public final class MissingSites {
  private MissingSites() {}

  /**
   * Makes an entry. The explanation comes from another member, so only its known fields are copied.
   */
  public static MissingSite of(String site, MissingSite.Reason reason, @Nullable Decline decline) {
    MissingSite.Builder entry = MissingSite.newBuilder().setSite(site).setReason(reason);
    if (reason == MissingSite.Reason.DECLINED
        && decline != null
        && decline.getRule() != Decline.Rule.UNRECOGNIZED) {
      entry.setDecline(decline.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()));
    }
    return entry.build();
  }

  /** The fields of the entry's JSON object, in order. Each value is a text or a long. */
  public static Map<String, Object> fields(MissingSite site) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("site", site.getSite());
    fields.put("reason", nameOf(site.getReason()));
    if (site.hasDecline()) {
      fields.put("rule", nameOf(site.getDecline().getRule()));
      site.getDecline()
          .getAllFields()
          .forEach(
              (field, value) -> {
                if (value instanceof Long) {
                  fields.put(field.getName(), value);
                }
              });
    }
    return fields;
  }

  /** Returns the name of a reason or a rule, as clients and configuration files spell it. */
  public static String nameOf(Enum<?> constant) {
    return Ascii.toLowerCase(constant.name());
  }
}

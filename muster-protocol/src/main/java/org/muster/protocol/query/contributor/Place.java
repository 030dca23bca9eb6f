package org.muster.protocol.query.contributor;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.protocol.query.wire.ContributeRequest;

/** Where a query stands in the {@link SiteQueue}, and whose share it counts against. */
record Place(long precedence, long key, String asker) {
  static Place of(Query query) {
    return new Place(Precedence.of(query), query.getKey(), query.getAskingSite());
  }

  /**
   * Finds the key and the asker without parsing the plan or verifying anything. A false claim gains
   * only an earlier reading, which then rejects the request.
   */
  static Place claimedBy(ContributeRequest request) {
    CodedInputStream fields = request.getQuery().getQuery().newCodedInput();
    long key = 0;
    String asker = "";
    try {
      for (int tag = fields.readTag(); tag != 0; tag = fields.readTag()) {
        switch (WireFormat.getTagFieldNumber(tag)) {
          case Query.KEY_FIELD_NUMBER -> key = fields.readFixed64();
          case Query.ASKING_SITE_FIELD_NUMBER -> asker = fields.readString();
          default -> fields.skipField(tag);
        }
      }
    } catch (IOException malformed) {
      return new Place(request.getPrecedence(), 0, "");
    }
    return new Place(request.getPrecedence(), key, asker);
  }
}

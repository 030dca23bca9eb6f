package org.muster.runtime.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.HexFormat;

/**
 * Wraps a P-256 key in the least that TLS accepts as a certificate. Every field but the key is
 * fixed, which does not justify loading a certificate library into each peer.
 */
final class BareCertificate {
  private static final int BIT_STRING = 0x03;
  private static final int UTC_TIME = 0x17;
  private static final int GENERALIZED_TIME = 0x18;
  private static final int SEQUENCE = 0x30;

  private static final byte[] VERSION_3_SERIAL_1 = hex("a003020102" + "020101");
  private static final byte[] ECDSA_WITH_SHA256 = hex("300a06082a8648ce3d040302");
  private static final byte[] NAME_MUSTER = hex("3011310f300d06035504030c06" + "6d7573746572");
  private static final byte[] ALWAYS_VALID =
      element(
          SEQUENCE,
          element(UTC_TIME, "700101000000Z".getBytes(US_ASCII)),
          element(GENERALIZED_TIME, "99991231235959Z".getBytes(US_ASCII)));

  private BareCertificate() {}

  static X509Certificate of(KeyPair key) throws GeneralSecurityException {
    byte[] body =
        element(
            SEQUENCE,
            VERSION_3_SERIAL_1,
            ECDSA_WITH_SHA256,
            NAME_MUSTER,
            ALWAYS_VALID,
            NAME_MUSTER,
            key.getPublic().getEncoded());
    Signature signer = Signature.getInstance("SHA256withECDSA");
    signer.initSign(key.getPrivate());
    signer.update(body);
    byte[] signature = element(BIT_STRING, new byte[] {0}, signer.sign());
    byte[] certificate = element(SEQUENCE, body, ECDSA_WITH_SHA256, signature);
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(certificate));
  }

  private static byte[] element(int tag, byte[]... parts) {
    byte[] content = Bytes.concat(parts);
    int size = content.length;
    byte[] length;
    if (size < 0x80) {
      length = new byte[] {(byte) size};
    } else if (size < 0x100) {
      length = new byte[] {(byte) 0x81, (byte) size};
    } else {
      length = new byte[] {(byte) 0x82, (byte) (size >> 8), (byte) size};
    }
    return Bytes.concat(new byte[] {(byte) tag}, length, content);
  }

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }
}

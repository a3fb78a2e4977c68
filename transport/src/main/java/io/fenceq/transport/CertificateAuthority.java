package io.fenceq.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static io.fenceq.transport.CertificateFiles.getCertificateFile;
import static io.fenceq.transport.CertificateFiles.getKeyFile;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX500NameUtil;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues P-256 certificates. Its directory holds NAME.crt and NAME.key for the authority and for each node. */
public final class CertificateAuthority {
    public static final String NAME = "ca";

    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofHours(1);
    private static final int SERIAL_NUMBER_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path directory;
    private final X509Certificate certificate;
    private final PrivateKey key;

    private CertificateAuthority(Path directory) throws IOException {
        this.directory = directory;
        certificate =
                PemFiles.readCertificates(getCertificateFile(directory, NAME)).get(0);
        key = PemFiles.readPrivateKey(getKeyFile(directory, NAME), certificate);
    }

    /** Opens the authority in {@code directory}. Creates one only if neither of its files exists. */
    public static CertificateAuthority openOrCreate(Path directory) throws IOException {
        if (Files.notExists(getCertificateFile(directory, NAME)) && Files.notExists(getKeyFile(directory, NAME))) {
            DurableFiles.createDirectories(directory);
            KeyPair keys = generateKeyPair();
            // The random suffix tells the old and the new authority apart while nodes trust both.
            X500Name name = createName("fenceq CA " + Integer.toHexString(RANDOM.nextInt()));
            X509v3CertificateBuilder builder = startCertificate(
                            name, keys.getPublic(), name, keys.getPublic(), AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            writeFiles(directory, NAME, builder, keys.getPrivate(), keys.getPrivate());
        }
        return new CertificateAuthority(directory);
    }

    /**
     * Writes or replaces the files of a node that is reached under {@code hosts}: names, IP addresses, or wildcards such as
     * {@code *.example.com}, which stand for one label before at least two others.
     */
    public void issueNodeCertificate(String name, List<String> hosts, Duration validity) throws IOException {
        List<GeneralName> alternativeNames = new ArrayList<>();
        alternativeNames.add(new GeneralName(GeneralName.uniformResourceIdentifier, NodeCredentials.NODE_URI));
        for (String host : hosts) {
            boolean isAddress = InetAddresses.isInetAddress(host);
            checkArgument(
                    isAddress || InternetDomainName.isValid(host.replaceFirst("^\\*\\.(?=.*\\.)", "")),
                    "\"%s\" is not a host name or IP address",
                    host);
            alternativeNames.add(new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host));
        }
        issueCertificate(name, alternativeNames, validity);
    }

    void issueCertificate(String name, List<GeneralName> alternativeNames, Duration validity) throws IOException {
        checkArgument(
                name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}") && !name.equalsIgnoreCase(NAME),
                "a certificate's name must be 1 to 64 characters of A-Z a-z 0-9 . _ - and not \"%s\", but is \"%s\"",
                NAME,
                name);
        KeyPair keys = generateKeyPair();
        X509v3CertificateBuilder builder = startCertificate(
                        JcaX500NameUtil.getSubject(certificate),
                        certificate.getPublicKey(),
                        createName(name),
                        keys.getPublic(),
                        validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                    KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                }))
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(alternativeNames.toArray(GeneralName[]::new)));
        writeFiles(directory, name, builder, keys.getPrivate(), key);
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Name issuer, PublicKey issuerKey, X500Name subject, PublicKey subjectKey, Duration validity)
            throws IOException {
        Instant now = Instant.now();
        try {
            var extensions = new JcaX509ExtensionUtils();
            return new JcaX509v3CertificateBuilder(
                            issuer,
                            new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
                            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                            Date.from(now.plus(validity)),
                            subject,
                            subjectKey)
                    .addExtension(
                            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(subjectKey))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            extensions.createAuthorityKeyIdentifier(issuerKey));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK cannot compute key identifiers", e);
        }
    }

    private static void writeFiles(
            Path directory, String name, X509v3CertificateBuilder builder, PrivateKey ownKey, PrivateKey signingKey)
            throws IOException {
        String algorithm = signingKey.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
        try {
            String certificateText = formatPem(builder.build(new JcaContentSignerBuilder(algorithm).build(signingKey)));
            SecretFiles.replaceFile(getKeyFile(directory, name), formatPem(new JcaPKCS8Generator(ownKey, null)));
            DurableFiles.replaceFile(getCertificateFile(directory, name), certificateText);
        } catch (OperatorCreationException e) {
            throw new IOException("cannot sign with the authority's key: " + e.getMessage(), e);
        }
    }

    private static String formatPem(Object item) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(item);
        }
        return text.toString();
    }

    private static X500Name createName(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
    }

    private static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks the curve P-256", e);
        }
    }
}

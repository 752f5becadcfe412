// Encrypts a million packets with AES-GCM.
#include <openssl/evp.h>
#include <string.h>

int main(void) {
  static unsigned char plain[1400], sealed[1400], key[16], nonce[12];
  EVP_CIPHER_CTX* sealer = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex(sealer, EVP_aes_128_gcm(), NULL, key, NULL);
  for (int packet = 0, bytes = 0; packet < 1000000; ++packet) {
    memcpy(nonce, &packet, sizeof packet);
    EVP_EncryptInit_ex(sealer, NULL, NULL, NULL, nonce);
    EVP_EncryptUpdate(sealer, sealed, &bytes, plain, sizeof plain);
    EVP_EncryptFinal_ex(sealer, sealed, &bytes);
    EVP_CIPHER_CTX_ctrl(sealer, EVP_CTRL_AEAD_GET_TAG, 16, sealed);
  }
}
